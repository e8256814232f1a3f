# Blocks that died before a range's first destage stayed stored

**Found by** a model testing the core, on release 0.2.0.

**Symptom.** A new volume got 32 MiB, and nearly all of it was discarded at once. No compaction followed.

**Cause.** The shard counted no overwrites for a range's first run, which hides no older one. But the chunks of
large writes enter that run as wholly live, although its own entries may hide their blocks.

**Fix.** From format version 3 on, a first run with such chunks counts its zeroed and rewritten blocks, and a range with
one run may be scanned. Ranges that an earlier version has left in this state are scanned after their next overwrites.

**Tests.** `tests/cluster/first_destage_test.cc`.

**Cost.** One more scan of a new range whose first destage has large writes, and discards or overwrites.
