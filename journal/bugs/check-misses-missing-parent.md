# `check` and `status` missed a clone without a parent

**Found by** a model testing the recovery commands, after [former members had released a parent](former-members-unpin.md).

**Symptom.** All inherited blocks gave `EIO`, while health was `ok` and `check --deep` listed nothing.

**Cause.** Both looked only for parents that a recovery had severed.

**Fix.** `check` verifies that each clone's parent version exists, and names every volume and snapshot that inherits from a missing one.
It lists no byte ranges for them. For `status`, each shard lists the parent versions that it needs and those that it pins. `status`
verifies only the parents without a pin, because the shards answer at different times. A leader of 0.2.0 has no such lists, so its
parents are all verified, from format version 2 on, and a timeout is then only a warning.

**Tests.** `SecondRecoveryTest.CheckReportsAMissingParent` and `StatusReportsAMissingParent`, which send the unpin themselves.

**Cost.** For `check`, one listing of each shard's clones, and one query for each parent version. For `status`, one scan of each shard's maps and pins.
