# After a narrowing, discarded data stayed, or a snapshot's data was stored twice

Found by a model testing large volumes (large 2, 3). 60 GiB stayed stored after a discard. In another case an empty increment became a full backup.

**Cause.** A narrowed volume continues in a child of a hidden version. Only a flattening released that, and it copied what the volume's older
snapshots hold too. So it either never paid, or ended the sharing. A rollback to a snapshot that is then deleted had the same fault.

**Fix.** From format version 3 on, such a flattening is partial. Its base is the newest ancestor version of the volume that is not hidden.
It copies the inherited blocks that differ from the base, as data or as zero entries, and the base becomes the parent. Only that copy
counts against the saving. When the base is deleted in turn, the next flattening merges into the same run.

**Safety.**

- The comparison is that of `snapshot diff`, which never misses a change, so any retained base gives the same contents. The flattening retains it.
- An edit names its base. `volume flatten` restarts a partial flattening as a full one, and the late edits of the former are rejected.
- A view accepts a range only with the parent that it knows, and repeats a lookup during which that changed.
- A location names the view that it came from. By its depth, a read in progress would have cached the former parent's block for the new one.

**Rejected.** Letting compaction drop what the child does not show needs no copy. But a slow read could then find older data in the parent.

**Tests.** `PartialFlattenTest`.

**Cost.** Each step of a flattening loads its range once more, and such a child's measurement scans the base too.

**What remains.** A narrowed clone without a snapshot has no base, because a pin names only one map. Its discarded data stays until
that exceeds 17/16 of all that it inherits. `volume flatten` is always full.
