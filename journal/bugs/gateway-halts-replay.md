# A running gateway halted a shard before the replay of its last commit

**Found by** a model testing commits on real processes.

**Symptom.** All metadata disks lost one commit, which 8 witnesses held. With a restarted gateway the shard replayed it. With a
running gateway it logged `metadata rolled back, group halted`, and only `force-quorum` ended that.

**Cause.** A renewal names the newest version that its gateway knows. The leader compared it at once, usually before the
witnesses had answered, and the halt is durable.

**Fix.** While a replay is pending, the leader records each missing version, and compares it after the replay and a read barrier.
The replay now precedes the wait for the other groups. In the other order, they would serve before this shard knew that it must halt.

**Cost.** A gateway's evidence becomes durable only once the witnesses have answered. If both the leader and the gateway stop
before that, only the witnesses can report the rollback.

**Test.** `WitnessedCommitsTest.AGatewayThatKnowsALostCommitDoesNotPreventItsReplay`.
`RollbackWitnessesTest.TheReportOfAnIdleGatewayOutlastsRestartsUntilAQuorumIsForced` shows that a gateway still halts the shard if no
witness has the commit.
