# Disk reads for lookups and scans

With a map cache of 1 MiB, a random read of 5 GiB written in random order took 7.9 disk reads, and 11 to 42 at clone
depth 16. A lookup read an index page and a leaf of every run until it found its block.

## Filters

| Option | Assessment |
|---|---|
| Fewer runs | Does not help a chain of clones, and costs merges. Not built. |
| A stored Bloom filter for each run | 10 bits an entry are 1.6 MiB here. A cold filter costs a read too, and old runs have none. Not built. |
| A filter that the reader derives from a leaf | Exact, at 2 + log2(1 / density) bits an entry. No format change. Chosen. |

A leaf gets a filter only once a search of it has found nothing, so a dense oldest run has none. Chunk tables, filters
and pages now share the cache in that order, and a miss reads 16 pages only while the cache has free space. These
changes were measured only together, with `bench/production-ratios`:

| Disk reads for each read | 0.1.0 | Now | At a quarter of the size | Target |
|---|---|---|---|---|
| `reads` | 7.9 | 1.81, 1.80 | 1.19 | 2.2 |
| `clone-reads` | 11 to 42 | 1.92 | 1.44 | 3 |

The limit of 8 runs stayed. The first lookup in a region still reads a leaf of each run. A gateway whose reads are
uniform over more leaves than its cache has filters for, about 400,000 by default, gains little. Merges that such
reads trigger would be the next step.

## Scans

A 1 MiB request of that volume took 206 disk reads, although the blocks of each chunk were already read together: it
has about one block in each chunk. Only a larger interval has more, so a scan now reads windows of up to 16 MiB ahead.

1 GiB written in random order through a buffer of 4 MiB, on the real disk, in two alternating runs:

| | Without | With |
|---|---|---|
| Disk reads for each MiB | 166 | 21 |
| MiB/s at depth 1 | 238, 272 | 474, 439 |
| MiB/s at depth 4 | 341, 357 | 702, 609 |
| Server CPU for each MiB at depth 4, ms | 9.1, 8.4 | 3.3, 3.8 |
| p99 at depth 1, ms | 5, 5 | 35, 37 |

The gain shrinks with a small read cache, from which the windows borrow, and once a range has thousands of chunks.
