# Checking a shard's invariants

Only one unit test compared a shard's tables with each other. A wrong reference or retention count would have shown
itself much later, as reclaimed data.

`check_invariants` now runs at the end of each checkpoint load, which includes transfers and backups. A checkpoint is
input, so a violation is `kCorrupt` and not an abort. Logging it and continuing was rejected: such a state gives wrong
garbage verdicts. Because a refusal stops the replica, a retention count that is too high is accepted. It only wastes space.

Every simulated cluster also checks after each command, and aborts. The check is linear in the state, so a state of
more than 64 maps, tail entries and chunks is checked proportionally less often, and production does not do this.

The first 40 seeds and 124 tests of recoveries, clones and flattenings found no violation. The added time of loading a
large checkpoint was not measured.
