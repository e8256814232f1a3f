# A returning source of `force-quorum` halted or overwrote the working groups

**Found by** a model testing the recovery on real processes.

**Symptom.** The other replicas had served while the source was isolated. It reached the storage nodes before its peers,
and the working shard halted as rolled back. If one storage node restarted meanwhile, acknowledged writes were lost.

**Cause.** The source checks for continued replicas only before it sends them a message. It had already published its
generation to the witnesses, and the heartbeat of one storage node let its reconciliation finish.

**Fix.** A reconciling group with one voter makes no history claim. A reconciliation needs the heartbeats of as many
storage hosts as a confirmation does, normally 8.

**Tests.** `IsolatedSourceDoesNotPublishItsGeneration` and `IsolatedSourceDoesNotFinishWithFewStorageNodes` in
`tests/cluster/recovery_fencing_test.cc`.

**Second fix.** With 8 registered storage hosts, or a second voter, the source still overwrote the others. Now the plan
includes each group's highest position on its witnesses. Before it sends a message or finishes, the new leader replaces
that position on 8 witnesses by compare-and-swap. If one has a later position, the generation becomes inactive and the command fails.
Tests: `IsolatedSourceDoesNotFinishWithAllStorageNodes`, `IsolatedMinorityDoesNotOverwriteTheReplicasThatContinued`,
`ForcedQuorumFailsIfTheGroupsHaveServedSinceItsPlan` and `tests/integration/test_isolated_source.py`.
A recovery that was planned without its witnesses may have to be repeated. A group that serves during the plan of a restore is
replaced at any position, as the operator has asked.

**Cost.** `force-quorum` and `restore` do not finish with fewer than 8 running storage hosts.
