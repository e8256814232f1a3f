# A write was acknowledged after it had lost four fragments

**Found by** a model testing an earlier fix on real processes.

**Symptom.** Four disks were rolled back while a commit waited for a quorum. The write succeeded, and its blocks gave `EIO`.

**Cause.** A failed verification stopped the repetition of the commit, but an earlier attempt could still apply. Journaled
writes were never verified.

**Fix.** If a commit ends over 1 s after its data was stored, or with an unknown outcome, the gateway reads from all 11
fragments before it acknowledges. If one read fails, it writes the blocks again from the request's buffer.

**Rejected.** Repeating the whole write could replace a later one. The gateway rewrites only the blocks whose map entries
still reference the damaged copy.

**A failed attempt.** The rewrite first took an exclusive lock. With 10 hosts it never released it, so an overlapping discard hung. A
write whose blocks another damaged write had replaced was also acknowledged at once, without any intact copy. Now a later write
supersedes an uncommitted copy instead of waiting for it, and the damaged write waits for the later writes that overlap it.

**What remains.** A snapshot between the commit and the rewrite references the damaged copy. So does the volume if the
gateway stops in that time, in which case the write is not acknowledged.

**Tests.** `DelayedCommitTest` and `test_delayed_commit.py`.

**Cost.** 11 small reads for each such write. If one of its nodes is down, it is written twice, or waits for 11 hosts.
