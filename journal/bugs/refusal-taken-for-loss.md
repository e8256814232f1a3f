# A recovery took replicas that refused it for lost

Found by a model testing the recovery commands.

**Symptom.** After the finalization, 4 of 7 metadata disks were lost. `force-quorum --backup` of 0.2.0 overwrote the 3 intact
replicas, and later writes read as zeros. The current command planned the same with a revoked credential.

**Cause.** Only the intact nodes knew the format version or the revocation, so only they refused the survey. The planner took every error for a
dead node. The first form was a regression of the refusal of old commands.

**Fix.** A node starts a generation only for a command that names format version 3. The planner fails if any node refuses it.

**Cost.** The recovery commands of 0.2.0 also fail on upgraded nodes before the finalization.

**Tests.** `test_old_recovery_does_not_overwrite_the_replicas_that_refuse_it`, `test_revoked_credential_cannot_recover_through_blank_nodes`.
