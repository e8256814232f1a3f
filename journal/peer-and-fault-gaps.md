# Gaps that the peer and fault benchmarks found

The figures of the three runs are in `git show b9837c6:docs/performance.md`.

## A killed node stalled writes for 250 to 300 ms

This happened in both runs on 12 nodes, and never on 15. With one of 12 nodes dead, there is no spare.
A hedge then makes a live node a suspect too, and the next placement needs one of the two suspects. It
took the one with more free space. That was the dead node, which the previous job had paused. Retries
after 60, 80 and 100 ms chose it again, until a probe cleared the live node.

A retry now avoids the suspects whose append has just failed, unless it would need a node that is down.
`PrefersALateNodeToACrashedOneWithMoreFreeSpace` fails without this. Hedging only to placements without
suspects was rejected: a false suspicion can last 5 s, and would block the hedge around a paused node.

One later run of the full comparison, at 028fc4e, had a longest request of 40 ms. A rig of a quarter of the size, in RAM on a loaded machine,
did not show the stall. Its longest request was 86, 104 and 57 ms before, and 67, 101 and 47 ms after,
beside 58 to 73 ms without a fault.

## After any node failure, busy volumes never stopped destaging

Counters for each second of `bench/faults` showed 200 to 420 destages a second during a rebuild, against 15 to 20.
Durable writes rose from 7,000 to as many as 17,800 a second.

The first guess was that free destage slots took tiny tails while a hot volume kept up the pressure. A minimum size
for such tails changed nothing, and was not committed. A longer run showed the real pattern: the rate rose after
the first killed node, and **never fell again**. A shard asks for the destage of a tail with a degraded segment.
The gateway cleared that request only when the tail was empty, which a busy volume's never is. Its write buffer
then absorbed no more overwrites. Every earlier figure for a phase after the first fault has this defect.

Since 00c899c, a request covers the entries that exist when it arrives. In the simulation, 500 writes after a failure
had caused 500 destages, and now cause none. One run each at 70,000 ops/s, with write p50 and p99 in ms:

| Phase, in order | Before | After |
|---|---|---|
| No fault | 6.4, 15.5 | 7.0, 13.5 |
| A node is killed | 6.9, 16.4 | 6.9, 19.7 |
| A node is paused | 9.7, 24.4 | 6.2, 15.3 |
| A node is slow | 12.2, 33.6 | 6.6, 17.8 |
| The leader is killed | 10.9, 30.4 | 6.6, 19.7 |
| No fault, with five or more times the steal time in the second run from here on | 10.1, 24.4 | 9.2, 27.3 |
| Three nodes are killed | 12.8, 38.3 | 9.7, 27.5 |
| A rebuild | 14.2, 34.6 | 11.5, **55.0** |

One run at b9837c6 had a stall of 1.1 s with three nodes down, and recorded no counters. It has not recurred, with or
without this defect, so its cause is unknown.

## Mistakes in the benchmark

- Deleting and recreating a disk file stalled all nodes for 1.2 s. The file's start is now zeroed.
- The fault-free phase came before compaction had started, at about 100 s. Six phases now precede it,
  and a second one shows the drift.
