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

## Mistakes in the benchmark

- Deleting and recreating a disk file stalled all nodes for 1.2 s. The file's start is now zeroed.
- The fault-free phase came before compaction had started, at about 100 s. Six phases now precede it,
  and a second one shows the drift.
