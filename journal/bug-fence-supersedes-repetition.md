# The fence of a failed recovery superseded its repetition

Found by a model testing the fixes of the recovery commands.

**Symptom.** `force-quorum`, repeated at once after "shard 2 was rolled back too", failed with "group 1 has continued without generation 2".

**Cause.** The first command had returned before shard 1 elected its leader. That leader stored the first position of generation 1 on the
witnesses after the second plan had read them. The fence of generation 2 took this position for a later change.

**Fix.** The fence ignores the first position of a generation. Every acknowledged change has a higher one, and the position that it has
replaced was given up by that generation's recovery.

**Tests.** `TheFenceOfAFailedRecoveryDoesNotSupersedeItsRepetition`.
