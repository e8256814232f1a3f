# The fence of a failed recovery superseded its repetition

Found by a model testing the fixes of the recovery commands.

**Symptom.** `force-quorum`, repeated at once after "shard 2 was rolled back too", failed with "group 1 has continued without generation 2".

**Cause.** The first command had returned before shard 1 elected its leader. That leader stored the first position of generation 1 on the
witnesses after the second plan had read them. The fence of generation 2 took this position for a later change.

**Fix.** During an unfinished recovery, a plan is made again after 5 s if a shard with a position limit has published nothing in its recorded
generation. The shard then has a leader, and needs no limit. The fence is unchanged.

**Failed attempt.** A fence that ignored the first position of a generation passed the test, but 1 of the first 3 runs with real processes still failed.

**Cost.** Such a repetition takes 5 s longer. After a longer election it still fails safely, and must be repeated.

**Second cause.** With varied delays before the first command, 11 of 150 simulated schedules still failed. The condition excluded the cluster group, and needed an answer of the
recovered cluster group, while the blank one could still answer in its place. The plan is now made again if any group's position limit precedes the
generation in its layout or in the term of one of its replicas. Then none of 400 schedules failed.

**Tests.** `TheFenceOfAFailedRecoveryDoesNotSupersedeItsRepetition` and `RepeatedRecoveryTest`.
