# A recovery waited for a rolled-back shard that it had omitted

Found by a model testing the recovery commands.

**Symptom.** With a blank cluster group and a shard on old disks, `force-quorum --backup` waited until its timeout, 1 hour by default.

**Cause.** The shard learns of its witnesses, and so of its rollback, only from the recovered cluster group.

**Fix.** The command then fails at once, and names the shard and both choices. It does not recover the shard unasked, because the operator has
not confirmed that loss.

An immediate repetition then failed in 15 of 17 runs, because the recovered groups advanced beyond its plan. Those that only await
the rolled-back shard now get no position limit, like any unfinished recovery with a leader.

A repetition before they had elected a leader needed [a later fix](fence-supersedes-repetition.md).

**Tests.** `ARollbackThatThePlanCouldNotSeeEndsTheCommand`.
