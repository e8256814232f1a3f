# A slow verification published a chunk with 8 fragments

[Incarnations](../incarnations.md) now detect a restart at any delay. The timers of edits remain only to avoid a disk that has just failed.

**Found by** a model testing the data path on real processes.

**Symptom.** One reply to a compaction's verification was 6 s late. Meanwhile three nodes that had replied restarted on old
disks. The edit committed, the health was `ok`, and one further failure lost data.

**Cause.** `publish_verified_edit` counted a verification's age from its end, so it renewed an expired token without reading
again. A large write likewise counted its age from the end of its puts.

**Fix.** Both ages count from the start. A verification also reads again from each node whose reply became older than 1 s
during the wait for a slower node, because a token's lifetime grows until a slow verification fits into it.
The verification after a late commit is unchanged: its requests follow the commit, so repair sees any later loss.

**Tests.** `JobRedundancyTest.DestageDetectsARollback*` and `test_slow_verification.py`. The age of a large write has no test of its own.

**Cost.** A verification of T seconds, if T exceeds 1, runs about 2 + log2(T) times. An edit waits while each takes over 64 s.
A large write whose puts and commit together take over 1 s is verified after its commit.

**What remains.** A loss between a node's last read and the edit is unnoticed until reconciliation. That is up to about 2 s,
and for the slowest nodes up to the token's lifetime. Four rollbacks in that time lose the job's data, as
`JobRedundancyTest.FourRollbacksAtTheTimeOfAnEditAreReportedUntilTheNewerDisksReturn` shows. That exceeds the fault model, and the newer disks still have the data.

No protocol that frees a job's source can close this window. Some reply of each node is the last before the source is deleted, and a
rollback after that reply is invisible to the deletion.

**A failed attempt.** Every job [retained its sources](../retained-sources.md), until the new chunk had been intact for 15 s. That only moved
the window, and 5 of 13 cases of `SpaceTest` failed, among them those of repair and drains in a full cluster.

| Time from the last check to the rollback | 0 s | 5 s | 16 s | 30 s |
|---|---|---|---|---|
| Read, without retention | `EIO` | `EIO` | `EIO` | `EIO` |
| Read, with retention | Correct | Correct | Correct | `EIO` |
