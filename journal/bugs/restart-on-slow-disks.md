# A restart took minutes if every metadata disk was slow

**Found by** a model that reran the reproduction of reads on slow metadata disks.

**Symptom.** All 7 metadata nodes restart on disks whose writes take 1 s. On a very busy machine, the first write, a pause of 10 s and a read then took about 85, 190 and 230 s in three runs, and over 275 s in two.
Release 0.4.0 took 62 s and over 275 s. In the simulator, with 2 s for each disk request, no write completed in 30 minutes.

**Cause.** A follower answers only after its pending writes, and a leader steps down after 1.2 s without a quorum. So each winner stepped down before its first
commit. Its entry also ended the election's [backoff](restart-needs-every-link.md), which then had to grow again for the next winner.

**Fix.** The votes take at least one write of the same disks. If they took 300 ms or more, the leader waits for a quorum longer by twice that time, at most 20 s, until a
commit is fast. Safety does not depend on that timeout.

The first version measured a commit from the previous one, so two commits of old entries, 1 ms apart, counted as fast and the leader stepped down. The test failed
through that once other changes had altered its schedule. A commit now counts only if it includes an entry that was appended after the previous commit.

**Result.** The first write completed 21 to 25 s after the start in three runs of the reproduction. In the simulator it takes 22, 50 and 95 to 137 s with 0.5, 1 and 2 s for each disk request.
With 2 s, opening the store takes 44 to 50 s of that.

**Rejected.** Followers that answer heartbeats during a write would hide a hung disk, and a leader trusts a follower only after a durable response.

**Cost.** On slow disks, a leader that is cut off steps down later. Its followers do not wait for that.

**Test.** `MetadataRestartTest.WritesContinueAfterARestartOnSlowDisks`.
