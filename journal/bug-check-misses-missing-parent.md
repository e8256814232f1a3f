# `check` and `status` missed a clone without a parent

**Found by** a model testing the recovery commands, after [former members had released a parent](bug-former-members-unpin.md).

**Symptom.** All inherited blocks gave `EIO`, while health was `ok` and `check --deep` listed nothing.

**Cause.** Both looked only for parents that a recovery had severed.

**Fix.** `check` verifies that each clone's parent version exists, and names every volume and snapshot that inherits from a missing one.
It lists no byte ranges for them.

**Test.** `SecondRecoveryTest.CheckReportsAMissingParent`, which sends the unpin itself.

**Cost.** One listing of each shard's clones, and one query for each parent version.

**What remains.** `status` sums counters of single shards, and no shard knows of this state: `SecondRecoveryTest.KnownIssueOfStatusWithAMissingParent`.
