# A nearly empty volume of 1 PiB delayed the measurements of its shard

**Found by** a model testing the open leads.

**Symptom.** Beside such a volume with 24 snapshots, another volume's deleted snapshot was released after 78 s instead of 6 s.

**Cause.** A measurement made one lookup for each GiB of the address space, to bound the entries in memory. A shard runs one
measurement job at a time, and pauses for 20 times its duration.

**Fix.** A TiB is one lookup if the runs and tails that overlap it, in the whole chain, have at most as many entries as a
GiB has blocks. No block is skipped, so the counts affect only the step size.

**Test.** `UsageTest.SparseVolumeOfTheMaximumSizeHasCurrentFigures`.

**Failed attempt.** Skipping the ranges without runs passed the finder's case. But a range has 8 TiB, so 128 scattered
blocks would have undone it.

**Cost.** A measurement of a volume of over 1 TiB loads the roots and ranges of its chain once more. `snapshot diff` and
backups still take one lookup for each GiB.
