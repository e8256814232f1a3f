# A returning source of `force-quorum` halted or overwrote the working groups

**Found by** a model testing the recovery on real processes.

**Symptom.** The other replicas had served while the source was isolated. It reached the storage nodes before its peers,
and the working shard halted as rolled back. If one storage node restarted meanwhile, acknowledged writes were lost.

**Cause.** The source checks for continued replicas only before it sends them a message. It had already published its
generation to the witnesses, and the heartbeat of one storage node let its reconciliation finish.

**Fix.** A reconciling group with one voter makes no history claim. A reconciliation needs the heartbeats of as many
storage hosts as a confirmation does, normally 8.

**Tests.** `IsolatedSourceDoesNotPublishItsGeneration` and `IsolatedSourceDoesNotFinishWithFewStorageNodes` in
`tests/unit/gateway/recovery_fencing_test.cc`.

**What remains.** If 8 storage hosts register with the source while it reaches none of its peers, it finishes, and later
overwrites them: `tests/integration/known_issues/test_isolated_source.py`.

**Cost.** `force-quorum` and `restore` do not finish with fewer than 8 running storage hosts.
