# Current disks that returned in stages were overwritten while members were vacated

**Found by** a model testing the [fix for returned disks](returned-disks.md) on real processes.

**Symptom.** One of 3 members was vacated, and the power failed directly after a write. Both voters started on old disks, and the shard
halted. Their current disks returned one at a time, each with a restart of both nodes. The shard stayed halted, and the write was gone after
`force-quorum`. With 7 members, two vacancies and two stages of two disks gave the same result.

**Cause.** A returned replica ignored an unconfirmed leader only if that leader had a quorum without it (`resolve_divergence`). With
vacancies it has none, so the first stage was overwritten. Those disks then belonged to the fork, which overwrote the second stage.

**Fix.** A leader may drop an entry only if a quorum without that entry has elected it or a predecessor. So the replica now counts the
leader's voters that hold its first contradicted entry. If the other voters are fewer than a quorum, some votes came from old disks, and
it ignores the leader. The group then commits nothing until a quorum of current disks has returned, or until `force-quorum`. A voter that
does not answer counts as lacking the entry. The rule uses the existing reports, and changes no format.

| Option | Verdict |
|---|---|
| Store the witness's verdict in the history, and ignore a leader that has one | Not built. A fork that ran while the storage nodes were down has no verdict, and it needs format version 5. |
| Ignore every unconfirmed leader | The model refutes it (`NO_NEEDED_LEADER`): it blocks a group that has no old disk. |

**Model.** `returned_disks.pml` now has ordinary elections, and a member that is declared lost and then vacated. It also asserts that, without
old disks, no replica ignores a leader that needs it. It passes in 6.5 million states, and with 4 entries in 41 million.
`NO_HOLDER_COUNT`, the former rule, loses the write.
It has 3 replicas, so only the tests cover several holders.

**Replaced.** The count [ignored a needed leader after `declare-lost`](return-after-declare-lost.md), and
[lost the write if a voter was silent](staged-return-with-silent-voter.md). A record of the election has replaced it.

**Tests.** `test_staged_return_with_vacancy.py`, `VacancyTest` and `VacancyPowerLossTest`.
