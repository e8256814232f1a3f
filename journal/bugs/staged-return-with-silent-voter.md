# Current disks that returned in stages were overwritten while other voters were silent

**Found by** the model that wrote the [rule for vacancies](staged-return-with-vacancy.md), as a limit of that rule.

**Symptom.** Four of 7 metadata nodes held the last write, and started on old disks while the storage nodes were down. Their current disks returned one
at a time, each behind a link with a delay of 350 ms. Afterwards no disk had the write, and the shard halted.

**Cause.** A returned replica needed the reports of other voters to recognize a fork, and waited 0.3 s for them. Without them it accepted the leader.

**Fix.** The leader's own report now [lists the voters of its election](return-after-declare-lost.md). A returned replica finds itself in that list, and
needs no other report and no timeout. The holders of an acknowledged write are a quorum, so at least one of them is in the list of any election that drops it.

**Limit.** A holder that was declared lost or damaged during that election is not in the list. It is overwritten if the leader needs it and no listed
holder answers. The listed holders keep the write for `force-quorum`.

**Tests.** `LastWriteSurvivesAReturnInStagesOnSlowLinks`. In `returned_disks.pml`, `COUNT_HOLDERS` loses the write once the assertion about
needed leaders is removed, and `NO_ELECTION_RECORD` loses it as it is.
