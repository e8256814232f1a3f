# No quorum after vacancies

**Found by** a model testing the metadata service, and seeds 5007618, 5218169, 7005306 and 7009393 at 769a0e2.

**Symptom.** Members were vacant, and half of the remaining voters failed or lost their disks. Although the vacated
members had returned, so that a majority was intact, `declare-lost` was refused. Only `force-quorum` helped.

**Cause.** A vacant member had no vote, and only a leader could restore it.

**Fix.** Each committed entry has 4 copies, so any 4 intact members hold it. Once the missing voters are declared lost,
replacements complete the majority if none has a newer log than the candidate. The winner commits only configurations
and empty entries until its voters have a quorum. An ordinary election now also needs 4 grants, so that declared voters
that still run elect nobody. With this change alone and that of [false-blank-disk.md](false-blank-disk.md), the
seeds pass at 769a0e2.

**Tests.** `RaftLostVoters`, `MetadataQuorumTest.PrintedCommandRecoversFromDisksThatWereLostDuringVacancies`, and
`raft_restart.pml` (5.0 million states). The model refuted the first version, which went on counting replacements after
the lost voter had returned. It counts a declared voter as its one fault until that has recovered in the new term.

## The command is needed

Let A to D be the voters, and E to G vacant. A and B stop, E to G return, and suppose that C to G continue by themselves.
Then C and D return on copies from the vacancy, A and B restart, and E to G are silent. A to D are now in the same state
as after a power loss with three long-dead nodes, from which they must recover by themselves. So two old disks would
elect a fork, or one if three voters had stopped. `OldDisksOfAllRemainingVotersForkTheContinuedHistory` runs this.
The limit of `declare-lost` (3 - n old disks) excludes exactly these cases.

No rule among the replicas can therefore give all three: automatic recovery here, automatic recovery from that power
loss, and no fork from two old disks. The fork of three old disks from a time of vacancies was thought to be
unavoidable for the same reason. [A fixed quorum](../fixed-quorum.md) prevents it.

`force-quorum` is still needed if fewer than 4 members have a log that is neither empty nor newer than a voter's, for
example when a replacement was ahead of the last voter, or runs release 0.2.0.

## The other waits

A node that dies in a power loss, or while the others restart in turn, may be the only holder of an entry whose three
other copies were on disks that are now old. The six others cannot tell, so that wait is needed too.
