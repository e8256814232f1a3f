# Chunk tables at 4 PB

## Problem

The budget is 4 MiB of metadata RAM for each TiB, which is 128 bytes for a chunk of 32 MiB.
`bench/chunk-table` gave one shard a 64th of 4 PB, 1.36 million chunks on 7,200 nodes, and showed:

- 189 bytes a chunk: a `Chunk` of 104 bytes, a slot in a hash table from object to owner, and the
  names of replaced fragments. That is 5.9 MiB for each TiB.
- Deleting the volumes stalled all writes of the shard for 3.2 s, five election timeouts.
- While 200 nodes listed their references, the median write took 8.7 ms instead of 2.2 ms. The delay
  is one page for each node, so it grows with the cluster.

The budget also assumes chunks of 32 MiB, and nothing produced them. Writing 4 GiB in requests of
512 KiB left 8,193 chunks for good, which is 64 times too many.

The figures of this file are single runs on a shared machine, unless they say otherwise.

## Bytes for each chunk

| Option | Bytes | Verdict |
|---|---|---|
| Keep `Chunk`, and shrink only the index | About 135, on paper | Misses the budget. |
| Bit-packed pages, like those of runs | About 55, on paper | Every scan of the planners would decode 29 columns, and every repair would encode a page. |
| Intern whole placements | Not estimated | Repairs and reshuffled copysets make placements unique. |
| A row of 56 bytes with 16-bit node codes, and a paged index of 8-byte elements | 94, measured | Chosen. |

By calculation, rows and index take 68 bytes. Most of the rest belongs to the tenth of the chunks that
has a replaced fragment, whose names are still in two hash tables.

Node codes are private to a process, so they cannot make a command fail. A node beyond the 65,535th is
stored in the same side table as a replaced fragment.

## Number of chunks

| Option | Verdict |
|---|---|
| Coalesce everything below 16 MiB | Copies nearly every block once more, in every volume. |
| The same for ranges above 4 GiB | Copies young data that would soon be overwritten, and bounds nothing. |
| Coalesce the oldest chunks below 16 MiB while a range has more than 2,560 | Chosen. A full range needs at least 2,048. |

The 4 GiB volume ends with 2,145 chunks, and costs 2.58 disk bytes for each written byte instead of
1.55. The limit is for a range, so the budget holds for full ranges only: a range with little data may
use the same 240 KB. It also bounds `LoadRange`, which therefore needs no paging.

## Pauses

| Change | Longest write while the volumes are deleted | Until the chunks are gone |
|---|---|---|
| None | 3,226 ms | 3.4 s |
| A map above 64 chunks is dropped by a command that the leader repeats, a range at a time | 88 ms | 39 s |
| Deletions go to 16 nodes every 2 ms instead of all at once | 29 ms | 27 s |

Leaving an unused map to compaction would have needed no new command, but space would then return
only while workers run. 200 simulation seeds never reached the limit of 64 chunks, so it is now 8, and
100 seeds drop maps in steps 60 times.

A reference listing has no index by node, which would cost 44 bytes a chunk. It compares node codes
without decoding rows, and one page is served in each loop iteration. The median write during 200
listings fell from 8.7 to 1.8 ms, and the listings took 3.0 s instead of 1.6 s. Pages now cover 8 times
as many chunks, which saves round trips.

Checkpoints were a suspect, and needed no change.

## Gateways

With 10^9 entries, a cold read of one volume sent 204 KiB over the network, and 290 KiB over ten
volumes. It now sends 21 and 30 KiB. The median latency on one machine did not improve, because
loopback bytes are cheap. These changes were only measured together:

- A page miss read 16 pages. It reads one in a run above 200,000 entries.
- A cached chunk was accounted at about 370 bytes, in 32 MiB for all threads, so a thread held about
  ten ranges. It takes 120 bytes in a sorted vector, out of 224 MiB.

Any edit also dropped all cached ranges of its map. Each range now has an edit count, and an unchanged
one costs a round trip without a body. A commit reply that lists the changed ranges would save that
round trip, at a cost to every commit.

## Merging

A profile of a large merge was flat: 27% encoding, 16% sorting, 15% the sweep of `flatten_entries`, 14%
decoding. Merging the sorted inputs, and passing an entry that overlaps no other around the sweep, took
8.4 million entries from 2.30, 2.09 and 2.01 s of user CPU to 1.44, 1.52 and 1.27 s, in alternating runs.

## Wrong guesses

- The first benchmark timed snapshots through the CLI. Its start took 30 ms and hid the 2 ms that the
  comparison is about.
- An emptied replica seemed to catch up in 0.3 s. For that long, the status still counts the replica
  that was killed. The benchmark now waits until the checkpoint is installed.
