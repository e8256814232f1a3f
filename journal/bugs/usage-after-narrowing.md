# A narrowed volume's data was billed as a deleted snapshot

Found by a model testing large volumes (large 2): a volume with 60 GiB of its own had `used_bytes` of 236 MiB.

**Cause.** A narrowing leaves the volume's blocks in a hidden version, which was listed like any other.

**Fix.** The queries move the blocks that the child still inherits to its oldest version. The sums do not change. They recognize such a
version by the narrower ranges of its only holder.

**Test.** `PartialFlattenTest.NarrowedVolumeIsBilledForItsOwnBlocks`.

**What remains.** If the volume has newer snapshots, those blocks count as shared even where one row alone shows them.
