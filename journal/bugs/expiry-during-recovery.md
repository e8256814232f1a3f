# The trash and schedules expire data while a shard is lost

Found by a model testing the operator's tools of release 0.4.0, on real processes.

| Symptom | Cause |
|---|---|
| A trash entry expires while its shard has no quorum. `force-quorum` then deletes it, before `resume-reclamation`. | `delete_expired_volumes` logs the deletion during the outage. The reconciliation waits until all logged operations have finished. |
| A run that started during the outage deletes snapshots of the recovered shard, before `resume-reclamation`. It needs a volume group that spans working shards. | `delete_expired_snapshots` checks the suspension once, and then calls the shard without a deadline. After the groups' snapshots, it does so for every shard. The shard does not check the suspension. |
| While one shard has no quorum, `trash restore` of an entry in another shard times out. The entry is then deleted at its expiry time. | The restore lists the volumes of all shards, and the expiry needs only the entry's shard. |

**Fix.** The trash expires nothing, and from format version 5 on counts no time, while a shard does not serve. A run expires snapshots in a shard only after that
shard has taken the new ones, and from version 5 on a suspended shard ignores the request. The second rule alone failed the test: the surviving
leader had the deletion in its uncommitted log, which the forced quorum applied before the suspension.

The wait of `trash restore` for every shard was [fixed later](trash-needs-every-shard.md).

The tests are in `tests/integration/test_expiry_during_recovery.py`.
