# The scale of 0.4.0, on separate machines

## Questions that one machine cannot answer

On one machine, all nodes share one disk, one clock and a network without delay, and 32 cores serve at most a few gateways.

1. **100 machines.** With 40 gateways, compaction in its steady state and round trips of milliseconds, which role limits the rate, and
   what do writes wait for? Do the checks pass through power losses and a flapping rack? This is also the base of the ratios to 1,000 machines.
2. **7,650 nodes.** Does the control plane of the real installation survive a cold start, the loss of its leader and a rack's restart?
   Its processes and connections do not fit into one machine's memory.
3. **1,000 machines, only if those pass.** How much of the rate for each machine remains, and do the commands and checks that failed with 0.1.0 pass?

The first two passed. No more than 500 machines were available, so the third question was put to 500.

## Method

[The manual](../docs/scale.md#many-machines) has the layout. Each figure is one run. The machines are one-core VMs whose processors
differ by up to a factor of 2. Their traffic passes through tunnels on the same core, with round trips of at least 2 ms.

| Run | Code | Outcome |
|---|---|---|
| 100 machines, with disks of 1.9 GiB | f27d56e1 | **Failed.** It ended in [a livelock](space-shares.md), and no check ran. |
| 100 machines | 83268256, before its rebase | Every check passed. Four more phases compared the settings of the shares. |
| 7,649 nodes on 155 machines | 571cb404 and the shares | Every command and check passed. `status` was wrong three times, which 551196a0 addresses. |
| 500 machines | 80c4eb4e | No wrong read, snapshot or history. `check` passed only with a longer timeout, in 451 s, at 4% of its core. **Writes stalled for up to 46 s** while a rack flapped. |

## Where the time goes on 500 machines

A machine finishes a phase when its gateway's load generator does. The limit is the bytes that a gateway must send or receive, at the 240 MB/s
that the fastest such machine, with four cores, has reached.

| Phase | Limit | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| Create and attach 122 volumes | 0.01 s: a few round trips | 0.8 s | 1.1 s | 1.3 s | 0.2 s |
| Fill them: 3.2 GB of fragments | 13 s | 39 s | 46 s | 63 s | 18 s |
| Read them back: 2.3 GB | 10 s | 49 s | 54 s | 98 s | 44 s |
| Check their snapshots: 2.3 GB | 10 s | 49 s | 57 s | 71 s | 13 s |

A gateway sends 9.7 KB for each operation, so 168 of them are limited to 4.2 million a second. A write needs three round trips, or 6 ms.
Durations are in ms, as the median and the slowest 1%. A gateway's stages come from histograms that end at 8 s.

| | 32 in flight, before cleaning | 32 in flight, steady | 2 in flight, steady | 2,500 a second on each gateway |
|---|---|---|---|---|
| Operations a second | 794,000 | 268,000 | 368,000 | 420,000 |
| Each generator's rate: least, median, most | 2,603; 4,789; 7,237 | 919; 1,533; 2,287 | 931; 2,174; 3,378 | 2,089; 2,483; 2,507 |
| A write | 893 / 3,362 | 3,215 / 8,261 | 104 / 385 | 152 / 884 |
| Backpressure, if any | 457 / 1,981 | 2,996 / 8,143 | None | None |
| Waiting for its batch | 66 / 476 | 23 / 396 | 5 / 77 | 16 / 132 |
| 11 appends | 191 / 1,033 | 74 / 990 | 21 / 127 | 38 / 228 |
| One append, at its node | 4 / 121 | 3 / 81 | 1 / 18 | 1 / 37 |
| The commit | 148 / 521 | 98 / 478 | 63 / 249 | 65 / 259 |
| Its Raft round, at the leader | 14 / 248 | 26 / 225 | 26 / 130 | 23 / 131 |
| A read | 169 / 666 | 87 / 522 | 72 / 421 | 72 / 513 |

These are the mean shares of a machine's time, in percent, from `/proc` at intervals of 5 s. "Sending" is the tunnel process alone: a node's own
system calls count as the node. "Other" is the load generator, the loop device and the VM's services. The disk's share overlaps the others.

| Phase | Role | The node computes | Sending | Other | Stolen by the host | Idle | Disk busy |
|---|---|---|---|---|---|---|---|
| Before cleaning | Gateway | 24 | 22 | 23 | 28 | 4 | |
| | Storage | 19 | 19 | 29 | 20 | 13 | 45 |
| | Metadata | 18 | 12 | 14 | 14 | 43 | 11 |
| | Worker | 3 | 5 | 6 | 8 | 79 | |
| Steady, 32 in flight | Gateway | 19 | 16 | 17 | 13 | 35 | |
| | Storage | 32 | 15 | 24 | 14 | 15 | 31 |
| | Metadata | 21 | 13 | 15 | 15 | 36 | 9 |
| | Worker | 12 | 13 | 13 | 14 | 48 | |

- **Before cleaning, the gateways' machines are busy**, and Caldera gets a quarter of them. Without any cost of its own, they would serve about 1.5 times as much.
- **In the steady state, gateways wait for free space**, and workers wait for puts. Storage nodes write 1.8 times what they receive, with 413
  checkpoints a second, and cost 265 us for each operation instead of 51.
- **The last ones were last because of a few slow machines.** The same storage nodes (116, 158, 204, 211 and 218) had the worst p99 in most phases,
  with puts of over 8 s. Appends avoid a slow node, but a chunk's put and a cleaning job wait for it. Gateways 21 to 27 had slow commits
  together, as did the leader on metadata node 21. Gateways 66, 68 and 79 were slow in every stage.
- A tenth of the metadata machines are saturated and the median one is under half busy, because a shard's leader does most of its work.

## The flapping rack

From the end of the first partition, nearly every gateway's writes waited for backpressure, for up to 46 s. They had not during the power loss. The
cluster had 2% free, a snapshot, and 427,000 degraded chunks. The partitions took up to 12 s to take effect and 10 s to heal, so they were neither clean nor
far apart. The likely cause is that cleaning stopped while its jobs waited for the absent nodes, so the shares of the free space fell to their minimum. **That is not proven.**
On 100 machines, where the rack had 2 storage nodes, the longest write took 1.8 s.

## What stands in the way

| Obstacle | Next step |
|---|---|
| Puts wait for a slow storage node, so cleaning runs at the pace of the slowest machines. Rebalancing then moves fragments to those, because appends have avoided them. | Replace a late put's node, as for appends. |
| Cleaning keeps 2% to 4% free, which this rig writes in seconds. Any pause of cleaning reaches the guests. | Measure with disks that hold minutes of writes. |
| The rig gives Caldera a quarter of each core. | None here. The rates say little about real machines. |

## 7,649 nodes

Only 16 of the 128 gateways had volumes, and a process could open 20,000 files. Two leaders of the cluster group lost power in turn. Each return of
leadership to the restarted node caused [another election](bugs/busy-leader-counts-as-slow.md) 3 s later. Workers lost about 900 sessions, which is an [open lead](open-leads.md).
