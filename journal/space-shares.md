# Many gateways share the free space

## Problem

On [100 machines](scale-of-0.4.0.md), 40 gateways served 315,000 operations a second until the disks were full, at 54% live data. The rate then
fell to 8,000, and writes took up to 36 s. Later, a load of only 60,000 a second with a snapshot ended in a livelock: 1,400 writes a second,
while the gateways resent 1.4 GB/s, 13 GB of the 86 were orphans, and `status` said that the cluster was full.

- The throttle starts at a free share of 0.75%. That was 600 MB, or 0.3 s of writes, and a gateway learns of the others' writes after 1 to 2 s.
  Its delay for each block is the same for one gateway and for 40.
- A node that is full rejects its fragment, and the other ten stay for 5 s. About 3% of the attempts found 11 nodes with space. The garbage of the
  others kept the cluster full, so the state sustained itself. Rejected puts and full disks also made compaction slower.

No run on one machine had more than four gateways, which see the space fall in the replies to their own writes.

## Options

| Option | Outcome |
|---|---|
| Avoid a node whose last report shows no space for clients | Not built. With 12 nodes, two that are full for a moment would stop writes until the next view. |
| Resend only the rejected fragment, to the same node | Not built. The open segment blocks the destages that would free the space. |
| Multiply the throttle's delay by the number of gateways | Not built. It still starts 0.3 s before the end, and leaves retries unlimited. |
| Scale each gateway's own rate by the cluster's time until it is full | Not built. It needs the cluster's write rate in the view, and a multiplicative controller with a lag oscillates. |
| A token bucket: the available bytes, divided by the gateways and by a time above the view's lag. Retries pay too. | Chosen. The total rate falls with the space, and so does the garbage. |

## Result

The steady state on 100 machines, with 32 requests in flight on each volume. Each row is one run of 30 s, and the first had smaller disks.

| Shares last for | Operations a second | Free share | Storage CPU for each, us | Remark |
|---|---|---|---|---|
| No limit | 8,400 | 0.3% | 2,600 | 1.1 GB/s resent |
| 3 s | 66,000 | 0.8% | 236 | Storage nodes wrote 2.6 times what they received, for log cleaning and checkpoints. 43,000 with 2 in flight. |
| 3 s, and smaller claims of cleaning jobs | 58,000 | 0.4% | 229 | A job on a volume of 18 MiB claims all of it, and copies 2. Claiming less ran more jobs, and gained nothing. Dropped. |
| 10 s | 68,000 | 1.8% | 121 | |
| 25 s | 36,000 | 2.2% | 229 | Cleaning was nearly idle: it aims at 2% free, whatever the writes wait for. |
| 6 s, and cleaning keeps the shares' space free | 77,000 | 1.4% | 145 | Chosen. The workers now use all their job slots. 102,000 with 2 in flight. |

A deep queue still costs a quarter of the rate of a shallow one. The nearly full nodes' log cleaning and checkpoints are the next lead.

`ManyGatewaysTest` has 20 gateways with 64 requests in flight each, on 20 simulated disks of 32 MiB, for 20 s.

| | Without the limit | With it |
|---|---|---|
| Written, MiB | 121 | 181 |
| Resent, MiB | 1,438 | 1 |
| Requests with `ENOSPC` | 512 | 0 |

The test's first form began its load in the cluster's first second, before the views counted the gateways. It filled the disks without a limit, passed with
shares of 3 s, and got `ENOSPC` with 6 s, because the rate at no free space had halved. The test now waits for the views. Disks that small can
still give `ENOSPC` after an unlimited burst.

## Cost

Idle gateways keep their share. By calculation, one busy gateway of 40 gets 8 MB/s at 2% free on this rig's 80 GiB, and over 2 GB/s on the 4 PB
of [the sizing](../docs/sizing.md). Up to four gateways have no limit, so the main job and the [known issue](bugs/retry-garbage.md) on tiny disks are unchanged.
