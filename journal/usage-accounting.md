# Usage accounting

For an untouched clone, `volume usage` reported all of its data as used, and `volume info` reported 0
bytes. The first scanned maps and the second summed chunk sizes. Neither added up to anything.
`volume list` prints the objects of `volume info` for 40,000 volumes, so it cannot scan. The options
were reasoned; only the chosen one was built.

| Option | Why or why not |
|---|---|
| Sum the chunks' live counts | Free, but a chunk mixes the blocks of several snapshots, and nothing records how much of its parent a clone has overwritten. |
| Count on each commit | Needs a lookup of the overwritten block in the write path. |
| Count in compaction | It sees neither the parent nor the tail, and never visits a range with one run. |
| Scan each version once, and record the counts in the shard (chosen) | Listings read memory. The figures lag, so each has `usage_current`. |

Compaction never raises an entry's version past a retained one. So one scan of a version tells which of
its blocks were written after the previous retained version, and which in the interval before that. The
first count is `used_bytes`. The previous version's exclusive blocks are its own first count minus the
second. No two versions are compared.

A measurement names its two predecessors and whether the map had a parent, and is current while those
hold. No command invalidates anything, so the commands of format version 1 are unchanged. Deleting a
snapshot costs two scans. Records are replicated because a new leader would otherwise scan its whole shard.

Exclusive and shared bytes alone cannot add up, since a shared block appears in many rows. Dividing it
among its holders would change one customer's bill when another deletes a clone. So the oldest holder
uses it. A clone counts as keeping all of its parent snapshot, because its pin does.

The pauses in `measure_planner.cc` bound the cost. They were not tuned. With 40,000 clones of one
snapshot, each with a snapshot, in 2 shards of a development build on a busy machine, `volume list --json`
took 0.50-0.61 s and `volume usage --total` 0.22-0.29 s in three runs. The workers made about 350 rows current in
20 s, so that cluster would lag for over an hour.
