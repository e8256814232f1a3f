# Hedge deadlines against wasted traffic

## Problem

With one slow disk, the write p99 was 1.6 to 2.2 times the fault-free one, and 2.8 times once the latter
had fallen. The target is 2. An earlier hedge shortens the tail, but resends batches that were only late.

The figures are from the main job at a quarter of its size, without snapshots: 15 nodes, 35,000 ops/s,
and phases of 4 s that alternate within one run. Compilers used the other half of the machine. The slow
disk is a node that is stopped for 45 ms of every 50. "Resent" is the share of the written bytes that
the journal sent again (`journal_resent_bytes`). Each cell is one phase.

## The previous policy

The deadline was a multiple of the mean time of all 11 appends, with a minimum. Two runs:

| Minimum, multiple | No fault: p99, ms | Hedges | Slow disk: p99, ms | Longest, ms | Hedges |
|---|---|---|---|---|---|
| 5 ms, 2; then 4 ms, 2 | 17.6, 11.4 | 10, 6 | 18.1, 20.7 | 28, 33 | 21, 27 |
| 15 ms, 5 (the default) | 15.5, 10.7 | 0, 0 | 32.5, 29.9 | 45, 38 | 19, 22 |
| 40 ms, 10; then 30 ms, 10 | | | 973, 48.2 | 1,030, 62 | 7, 21 |

The default resent 2.75% with the slow disk. The code had three defects:

- The journal returned to the slow node five times a second. The backoff of a suspicion was reset after
  200 ms without a failure, often before the next placement used the node.
- A slow node raised the mean from which its own deadline was derived.
- Without hedge budget, a batch waited for 1 s. This or the previous defect may explain the 973 ms.

## Deadlines with those fixed

The mean is now that of the time until 8 fragments are durable. A suspicion lasts 10, 80, 640 and then
5,000 ms if the node fails again within at least 3 s. After four deadlines, a hedge needs no budget.

| Minimum, multiple | No fault: p99 and longest, ms | Resent | Slow disk: p99 and longest, ms | Resent |
|---|---|---|---|---|
| 4 ms, 2 | 8.1, 14 | 0.16% | 8.9, 16 | 0.48% |
| 8 ms, 3 | 7.9, 15 | 0 | 13.5, 26 | 0.68% |
| The same with the previous backoff | | | 17.6, 23 | 2.34% |
| 15 ms, 5 | 9.0, 18 | 0 | 24.1, 34 | 1.09% |
| 30 ms, 10 | | | 37.7, 49 | 0.65% |

At 90,000 ops/s without a fault, (4 ms, 2) resent 3.75%, (4 ms, 3) 0.07% and 0.69%, and (15 ms, 5) 0 and
0.12%. The p99 varied from 18 to 31 ms without a pattern. So the default is **4 ms and 3**.

## What failed: an early hedge to any placement

On a busy host, that default gave a p99 of 90, 30 and 55 ms with the slow disk, against 26 to 29 ms
without, and resent 3 to 5%. False hedges make healthy nodes suspects. Once no spare is left, the
placement takes the suspect with the most free space, which is the slow node.

An early hedge now needs a placement without suspects. After four deadlines it takes any, so a false
suspicion cannot block the hedge around a frozen node. On 12 nodes with the slow disk, the p99 was
26.5 ms with this rule and 56.6 ms without, and 0.5% was resent against 6.1%.

## What a review found

A deadline that ignores the slowest three fragments never adapts to nodes that are always slow. A distant
rack would have been avoided for good, with 4 fragments in another rack. With a slow node in every placement,
every batch would have been sent four times. An early hedge must now keep the rack limit, and a forced one
also waits for four times the mean of all 11 fragments. The results below precede this change.

## Result

| Adjacent phases of 6 s | | | | | | |
|---|---|---|---|---|---|---|
| No fault: p99, ms | 26.5 | 10.5 | 25.7 | 15.9 | 13.0 | 11.3 |
| Slow disk: p99, ms | 27.3 | **46.7** | 25.4 | 20.7 | 11.7 | 10.7 |
| No fault: resent | 1.16% | 0.10% | 0.50% | 0.16% | 0.48% | 0.18% |
| Slow disk: resent | 1.28% | 0.64% | 1.07% | 1.18% | 0.58% | 0.39% |

The second pair misses the target. Its longest write took 94 ms, and that of the next fault-free phase
95 ms, so a stall of the host is likely, but was not shown. `bench/faults` at 8b94d42, with snapshots, volumes
of 96 MiB and phases of 10 s, gave 12.8 ms without the fault and 13.5 ms with it.

The costs are up to 1.2% of resent bytes without a fault, and that reads reconstruct around a recovered
node for up to 5 s. Separate machines were not measured.
