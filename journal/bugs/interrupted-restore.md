# An interrupted restore kept a replica out for an hour

**Found by** a model testing the recovery.

**Cause.** A restored replica waited an hour for its generation to be recorded, because the other groups' uploads may take that long.

**Fix.** The command renews each started generation every second, and the replica rejoins its group 30 s after the last renewal.
A command that is paused for longer fails, and must be repeated.

**Tests.** `ReplicaRejoinsAfterAnUnrecordedRestore` and `ReplicaKeepsAnUnrecordedRestoreWhileItsCommandRuns`.
