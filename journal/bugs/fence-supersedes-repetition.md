# The fence of a failed recovery superseded its repetition

Found by a model testing the fixes of the recovery commands.

**Symptom.** `force-quorum`, repeated at once after "shard 2 was rolled back too", failed with "group 1 has continued without generation 2".

**Cause.** The first command had returned before shard 1 elected its leader. That leader stored the first position of generation 1 on the
witnesses after the second plan had read them. The fence of generation 2 took this position for a later change.

**Fix.** During an unfinished recovery, a plan is made again after 5 s if a shard with a position limit has published nothing in its recorded
generation. The shard then has a leader, and needs no limit. The fence is unchanged.

**Failed attempt.** A fence that ignored the first position of a generation passed the test, but 1 of the first 3 runs with real processes still failed.

**Cost.** Such a repetition takes 5 s longer. After a longer election it still fails safely, and must be repeated.

**Open.** With a delay of up to 2.2 s before the first command, 2 of 77 simulated schedules still fail with "has continued without generation 2". In the one traced failure
of this kind, the group was the cluster group, which `has_starting_shard` excludes. No fix was tried.

**Tests.** `TheFenceOfAFailedRecoveryDoesNotSupersedeItsRepetition`.
