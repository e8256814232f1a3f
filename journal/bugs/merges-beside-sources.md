# Merges of padding took all free space beside replaced disks

**Found by** a model testing [the fix for small overwrites](padding-of-small-overwrites.md). That fix made the bug begin at 2 small chunks of a range instead of 8.

**Symptom.** 4 of 11 disks of 64 MiB were replaced, and the cluster was filled beside 80 volumes with small chunks. The used space then rose from 630 to 680 MiB, into the
reserve for cleaning. Further merges took the space of a 30 MiB discard at once, so writes stayed blocked.

**Cause.** A new chunk with over 3 fragments on replaced disks retains its sources. Such a merge stores the blocks again and frees nothing, but critical space started it anyway.

**Fix.** A shard merges no padding while over 3 hosts, and over one in 11 healthy nodes, have such disks without `accept_data_loss` (`has_many_substitutes`).
Placement does not avoid those disks, so the test is their share. At that share, about 1% of the merges retain their sources, and a merge frees about 5% or more.
Merging no padding while a shard has any source was rejected: one source would keep the padding of the whole shard from repair.

**Cost.** In that state, the padding stays as in 0.4.0, and can give `ENOSPC` or take the reserve for repair. `accept_data_loss` or the end of the 7 days resumes the merges.
Cleaning, and the merges of 8 chunks below 256 KiB that bound the number of chunks, [still retain their sources](retention-costs.md).

**Test.** `tests/integration/test_merges_beside_sources.py`, whose last write timed out without the fix.
