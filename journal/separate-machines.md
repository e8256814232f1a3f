# Latency and hedging on 25 machines

## Problem

The [batch interval](batch-pacing.md) and the [hedge deadlines](hedging.md) were chosen on one machine.
With round trips of milliseconds, a deadline of at least 4 ms might resend many batches that are only
late, and a paused node might stall writes for longer.

## Method

The commit was 4b95a38. The machines were VMs on shared AMD EPYC hosts, with ext4 on a loop device:
14 storage in 5 racks and 7 metadata with one core each, 2 gateways with 4 cores and `thread_count=3`,
a worker with 2 cores, and a client with 4. Their traffic passes through tunnels that use the same
cores, and their speeds may differ by a factor of 2. A TCP connection from the client to a gateway took
a median of 2.2 ms. The disks had 1 GiB, and NBD had no TLS. `caldera bench` verified every read.

## Queue depth 1

Random 4 KiB requests to one prefilled volume of 1 GiB, in three runs of 4 s:

| | p50, ms | p99, ms | Longest, ms |
|---|---|---|---|
| Read | 7.3, 6.3, 6.8 | 11.9, 10.1, 11.7 | 17, 14, 29 |
| Write | 16.1, 17.3, 16.0 | 22.3, 23.6, 24.1 | 47, 24, 25 |

A read has two round trips. That to the storage node took a mean of 3.6 ms in the third run. A write
has four: the client's, the appends (5.6 to 6.2 ms for the slowest of 11), and two for the commit (6.8
to 7.5 ms). At the reads' 3.4 ms for each, they account for 13.6 of the 16 ms. The queue took 0.1 ms.
2 of the 716 writes were hedged.

## The main job

`--preset main --rate 5000 --warmup 0` on 40 volumes of 64 MiB and one gateway, without snapshots.
Phases of 10 s alternate. In every second one, a different storage machine is paused after 2.5 s, for
the rest of the phase. "Resent" is `journal_resent_bytes` as a share of the written bytes.

| Phase | Write p50, ms | p99, ms | Longest, ms | Read p50, ms | p99, ms | Hedges | Resent |
|---|---|---|---|---|---|---|---|
| No fault | 31.5 | 56 | 75 | 7.7 | 22 | 0 | 0 |
| Paused | 28.8 | 51 | 75 | 6.2 | 19 | 4 | 0.45% |
| No fault | 30.4 | 53 | 74 | 7.4 | 21 | 1 | 0.12% |
| Paused | 28.3 | 50 | 66 | 5.8 | 19 | 3 | 0.30% |
| No fault | 30.2 | 66 | 162 | 7.5 | 36 | 2 | 0.24% |
| Paused | 32.5 | 73 | 124 | 7.0 | 39 | 2 | 0.30% |

The write of 124 ms preceded its phase's pause, during which the longest took 95 ms. The 4 s right after
the prefill had a write p99 of 77 ms, and resent 2.4%.

## Result

The deadline adapts to this network. A paused node adds no stall that these runs can tell from the
fault-free variation, and under 0.5% of the bytes are resent.

Under load, a write takes nearly twice as long as at queue depth 1, although no machine used more than
46% of its CPU in the last half minute.
The oldest write of a batch waited a mean of 9 to 10 ms, as long as the appends and as
the commit, because a small batch waits for the one in flight. A second small batch in flight might save
a part of that here, for more appends. It was tried only on one machine.

The peak rate was not measured, and no earlier commit was run for comparison.

## The promises after the rewrite of the data path

One run of `promises.check_cluster --seconds 185 --other-load` at a2da356 passed, on 25 machines of 2 cores with the
same roles. Its 3 volumes had 207,451 successful requests, 109 snapshots and 30 forced attaches. Beside it,
`caldera bench --preset main --rate 2000 --read-back` verified 4 more volumes. Afterwards, the health was `ok`,
and `check --deep` found no missing, corrupt or orphan fragment. The 3 volumes had been deleted by then.

| Fault | Duration | Longest write stall of the 3 volumes |
|---|---|---|
| A gateway and 3 storage machines lose power | 11 s | 11.5 s |
| A shard's leader loses power, and later another is paused | 10 s each | None reported |
| A gateway reaches only the client | 12 s | 14.8 s |
| Two shards' leaders and a gateway are partitioned from the other servers | 12 s | 12.8 s |
| A shard's leader gets 50 ms of delay and 2% loss | 18 s | None reported |

The volumes' shards were not recorded, so the rows without a stall do not measure a failover. The delayed node
gave up its leadership after 1.2 s. The 35 s before the first fault had no change of leader, no stall and no
`degraded` status.
