# Large overwrites on unequal racks lose the tolerance of a rack (open)

**Found by** a model testing [the fix for unequal racks](unequal-racks.md).

**Symptom.** Racks of 12, 3, 3, 3 and 3 nodes, or of 5, 5, 5 and 2, had disks of 128 MiB, and 8 volumes held 75% of `writable_bytes`. After about 30 s
of 1 MiB overwrites at 8 to 10 MiB/s, the free share rose from 3% to 31%. For 30 to 40 s, every new chunk then had over 3 fragments in one rack:
95 to 146 chunks. Without the large rack, 72 to 111 MiB were unreadable. Equal racks exposed no chunk, and 64 KiB writes did not raise the free share.

**Cause.** Blocks that undestaged chunk entries have replaced count as live: up to 64 MiB for each volume (`kMaxExtentBlockCount`), for up to 10 minutes.
At 95% of the racks' capacity, `HostSpaces::can_keep_rack_limit` becomes false, and space is counted by hosts alone. Nothing then cleans or destages,
because no write gets `kNoSpace`. This needs less spare space in the racks than 64 MiB for each written volume.

**Fix.** None was tried. A candidate is to destage chunk entries early once the used space exceeds about 85% of the racks' capacity.

**Test.** `tests/integration/known_issues/test_uncounted_garbage.py`, an expected failure.
