# A shard that restarted while the cluster group was down accepted no write

**Found by** a model testing [the witnesses](unwitnessed-commit.md).

**Symptom.** The cluster group was down, and most or all replicas of a shard on other nodes restarted. The shard elected a leader, and served nothing.

**Cause.** After a recovery election, a leader needs a cluster view for its confirmation: the view names the witnesses and the other groups. A process that
starts while the cluster group is down has none. The leader waited for one before it considered a transfer, although another replica had kept running.

**Fix.** The transfer starts at once, and goes only to a node that has a view. That node confirms the history as it would have after winning the election.

**Failed attempt for a restart of all replicas.** A prototype kept the last list of storage nodes across the restart, as a file or a running gateway could, and confirmed the history with it.
The shard then served. But so did an idle shard in a cold start on old disks, before a late cluster group had found the rollback. It acknowledged a write, which the return of the
current disks would lose. A shard cannot tell a late cluster group from one that stays down. `AnIdleShardOnOldDisksWaitsForALateClusterGroup` fails with that prototype.

**Tests.** `AMajorityRestartsBesideOneReplicaThatHasAView`. `RestartedShardServesWithoutTheClusterGroup`, in which all replicas restart, is an expected failure.
