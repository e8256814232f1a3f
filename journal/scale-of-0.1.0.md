# The scale of 0.1.0, against its targets

Every run of [the benchmarks](../docs/scale.md) with 0.1.0, with the smaller sizes that show how each cost grows, and
each target of that release beside its figure. The text describes 0.1.0.
[bench/README.md](../bench/README.md#many-machines) has the procedure for many machines.

## Large maps and chunk tables

Both commands start their own cluster with 7 metadata replicas, and need the target `shard_driver`.
`--fraction 0.1` gives the smaller column, and CI runs 0.01. Each column is one run on 18 cores of an
AMD EPYC virtual machine, whose other cores were busy, with one disk for all nodes.

```sh
cmake --build --preset release --target caldera shard_driver
bench/map-entries    # 12 GiB of disk
bench/chunk-table
```

### A billion map entries

Ten volumes of 381 GiB have one entry for each block, in four runs for each range. The runs are real:
the product's code writes, publishes, reads and merges them. **The data is synthetic**: the entries
name chunks on nodes that do not exist, except for one block in 16,384. Reads go to those blocks over
NBD and are verified. They are in the oldest run, so a lookup searches all four.

| | 10^8 entries, 10^7 in the volume | 10^9 entries, 10^8 in the volume |
|---|---|---|
| Snapshot, and its ratio to an empty volume (medians of 25) | 2.2 ms, 1.04 | 2.0 ms, 0.97 |
| Clone | 4.6 ms, 1.03 | 4.5 ms, 0.95 |
| Attach | 2.4 ms, 1.06 | 2.2 ms, 0.98 |
| The first NBD handshake, which loads the map | 3.8 ms, 1.01 | 3.5 ms, 1.02 |
| Cold read of one volume: p50, p99 | 1.0 ms, 2.5 ms | 1.1 ms, 2.3 ms |
| Cold read of all ten volumes: p50, p99 | 1.2 ms, 2.8 ms | 1.5 ms, 4.9 ms |
| Network bytes for each of those reads | 20 KiB | 30 KiB |
| Gateway memory added by 3,000 of those reads | 47 MiB | 66 MiB |
| Cold read after the merge: p50, p99 | 1.1 ms, 4.7 ms | 0.9 ms, 1.6 ms |
| Merge of all runs of the volume, on one core | 2.4 s | 20.8 s |
| Its CPU for each entry, and its peak memory | 217 ns, 51 MiB | 188 ns, 55 MiB |
| Metadata memory added, for each replica | 3.4 MiB | 13.9 MiB |
| Disk bytes for each entry, coding included | 6.6 | 6.6 |

A cold read is the first read of a block after a restart of the gateway. It reads the runs' pages one
after another, so its latency grows with the number of runs and with the network's round trip.

### One shard's share of 4 PB

This assumes **64 shards**. 4 PB after coding then leave each shard 41.3 TiB in 625 volumes, which are
1.36 million chunks of 32 MiB. One volume holds a quarter of them. The chunks are synthetic, on 7,200
nodes that do not exist, and a tenth of them have a replaced fragment. They enter through the shard's
real commands. A real volume in the same shard is written throughout, one block at a time.

| | 135,493 chunks | 1,355,159 chunks |
|---|---|---|
| Memory added to a replica | 16 MiB | 121 MiB: 94 bytes a chunk, **2.9 MiB for each TiB** |
| The same just after a restart | 50 MiB | 177 MiB: **4.3 MiB for each TiB** |
| Write p99 and maximum, otherwise idle | 4 ms, 6 ms | 9 ms, 11 ms |
| The same while the log is flooded until a checkpoint | 17 ms, 45 ms | 21 ms, 72 ms |
| Restart of one follower, and the longest write | 0.6 s, 9 ms | 1.8 s, 7 ms |
| Catch-up of an emptied replica, and the longest write | 0.5 s, 36 ms | 2.8 s, 52 ms |
| Restart of all seven replicas, until the status is `ok` | 1.3 s | 3.2 s |
| 200 nodes list their references at once, and the longest write | 0.12 s, 3 ms | 2.1 s, 13 ms |
| Deletion of all volumes, until 99% of the chunks are gone, and the longest write | 2.7 s, 17 ms | 24 s, 22 ms |

All seven replicas write their checkpoints to the one disk at the same time. Only the listing grew faster
than the work: it took 18 times as long at 10 times the size.

The excess after a restart is freed memory, which the allocator returns over 10 s. A second run, with the
disks in RAM, had 236 MiB at first and 120 MiB, or 2.9 for each TiB, 12 s later.

Memory follows the number of chunks, not their size. Compaction coalesces the chunks of a range that
has more than 2,560, so a 64 GiB range costs at most about 240 KB. By calculation that is 3.7 MiB for
each TiB if ranges are full, and more if they are not: 15 MiB if they are a quarter full. Coalescing
copies the data once more, which raised the disk bytes of a 4 GiB volume, written in requests of 512
KiB, from 1.55 to 2.58 for each byte.

### Extrapolated to 4 PB

| | |
|---|---|
| Chunk tables, with full ranges | 8 to 10 GiB for each of the seven copies, over all shards |
| Restart of a metadata node with 8 shards | About 15 s, because it restores them one after another |
| Reference listings of 7,200 nodes, once in 30 minutes | 4% of a core for each shard |
| Merging every range once a day, at 7 x 10^11 entries | 1.5 cores of workers |
| Chunk tables in a gateway's `map_cache_size` | 4 to 5 MiB for each TiB that it reads |

## Midnight

```sh
bench/midnight                                   # 21 GiB of disk, 3 minutes
bench/midnight --volumes 4000 --disk-size 512M   # One tenth. CI runs 400 volumes.
```

The cluster has 14 storage nodes, 7 metadata nodes, 16 shards, and 4 gateways with one thread and a
write buffer of 64 MiB each. Every volume is full and has its own NBD connection. The volumes have only
64 KiB, so that they fit on one disk; a snapshot does not touch a volume's data or runs. The load is
`caldera bench --preset main` at 10,000 operations a second: 70% writes, Zipf 0.8 across each gateway's
volumes, and every read verified.

Under this load the command runs `snapshot create --all`, and `snapshot delete --all` on an older
snapshot. It repeats both, and each time kills the leader of the busiest volume's shard halfway through.
Afterwards it reads both new snapshots of every volume. Each must show the volume at one instant between
the request and its completion, according to the writes that `caldera bench --history` recorded. Blocks
are identified by their last 8 bytes.

Each column is one run on an AMD EPYC virtual machine. The first two had one disk for all nodes, and 18
cores. **The third had its disks in RAM**, and shared 10 cores with other work. Times include the start
of the CLI. A p99 covers the writes that were due in the second after the request, or in 4 s for the
usual load and for the deletion without a fault.

| | 4,000 volumes | 40,000 volumes | 40,000, in RAM | Target |
|---|---|---|---|---|
| Usual write p99 | 43 ms | 16 ms | 28 ms | |
| Snapshot all | 0.10 s, p99 17 ms | 0.17 s, p99 18 ms (1.1x) | 0.31 s, p99 36 ms (1.3x) | 1 s, 2x |
| Delete all | | | 0.43 s, p99 46 ms (1.6x) | 1 s, 2x |
| Snapshot all, leader killed: duration, longest write | 0.21 s, 138 ms | 0.29 s, 205 ms | 0.48 s, 215 ms | Writes stall for up to 1 s |
| Delete all, leader killed | | | 0.42 s, 205 ms | |
| Create and attach a quarter as many again | 0.09 s, p99 18 ms | 0.52 s, p99 23 ms | 0.93 s, p99 45 ms | |
| Snapshots checked, and wrong | 8,000 and 0 | 80,000 and 0 | 80,000 and 0 | None wrong |
| Growth of the gateways' resident memory, for each volume | 96 KiB | 21 KiB | 29 KiB | 32 KiB |

A snapshot pauses a whole shard, so large shards show in the p99. These are three runs in RAM, on quiet
cores, with `--shards 3 --workers 20 --rate 2000 --step-seconds 3` and without the final check:

| 13,000 volumes in a shard | Duration | Write p99, usually 4.8 to 6.6 ms |
|---|---|---|
| Snapshot all | 0.06 to 0.08 s | 10 to 19 ms: **1.6 to 3.9x** |
| Delete all | 0.14 to 0.16 s | 8.6 to 9.1 ms: 1.4 to 1.8x |

- The memory includes the full write buffers and caches, and not the kernel's sockets. The difference
  between the first two columns is 13 KiB for each further volume.
- The p99 is noisy. In two other runs of 40,000 volumes on the disk it was 28 and 29 ms as usual, and rose
  1.7 and 1.2 times for the snapshot.
- While a shard has writes and at least 15% of the space is free, it reclaims the space of deleted
  snapshots in at most 160 ranges a second.
- The deletion's window covers only the start of the reclamation.
- The write buffer holds under 2 blocks for each volume, so destages are tiny and frequent. This run
  does not show a gateway's peak throughput.

## An idle cluster with many shards

```sh
bench/idle-cluster --directory /dev/shm   # 2 minutes
bench/idle-cluster --directory /dev/shm --storage-nodes 100 --metadata-nodes 14 --total-shards 15 --workers 5
```

The cluster has no volumes. Each column is one run on 10 shared cores of an AMD EPYC virtual machine.

| Storage nodes, metadata nodes, shards, workers | 100, 14, 15, 5 | 400, 40, 60, 20 |
|---|---|---|
| All metadata nodes: cores, and messages sent in a second | 0.17, 2,190 | 0.62, 8,950 |
| All storage nodes | 0.03, 160 | 0.10, 480 |
| All workers | 0.01, 90 | 0.10, 1,020 |
| Connections that storage nodes open while the shards are added | 27 | 630 |
| The same after a metadata node is killed | 0 | 0 |
| The same after all storage nodes restart | 2,041 | 18,695 |
| `check`, and `top`, which measures for 2 s | 0.1 s, 2.1 s | 0.4 s, 2.4 s |

- Raft heartbeats are 120 messages a second for each shard.
- Each worker sends each shard 0.85 messages a second.
- A storage node compares its inventory with each shard every 15 to 30 minutes, and less often with a large
  shard. After a restart on an existing disk it begins at once, with one shard at a time.
- `top` needs a TLS handshake with every node, so its duration grows with their number.

## 1,000 storage nodes on one machine

```sh
bench/rack-faults --directory /dev/shm   # 16 GiB of disk files. CI runs 24 nodes.
```

The cluster has 1,000 storage processes of 16 MiB in 25 racks, 7 metadata nodes, 4 shards, 4 workers
and one gateway. It serves 2,000 volumes of 1 MiB at 10,000 operations a second, and every read is
verified. One rack is killed, and its disks are erased. Another is then paused for 10 s of every 30,
until the nodes have deleted a million orphans.

This is one run of commit d457545 on 22 cores of an AMD EPYC virtual machine. **The disks were in RAM**, so the
times say nothing of real disks, and compilers shared the cores for most of the flaps. Garbage whose deletion a
shard also pushed does not count as an orphan.

| | Measured | Target |
|---|---|---|
| Start of the cluster | 4.8 s | |
| CPU of an idle storage node: empty, and after the run | 0.039% and 0.036% of a core | 0.2% |
| Its private memory | 2.8 and 4.9 MiB | 16 MiB |
| Its resident memory, with the code that all nodes share | **19.9 and 22.1 MiB** | 16 MiB |
| `status`, `node list`, `volume list` | 0.03 s each | |
| Lost rack: 40 storage nodes and a metadata node | Repaired after 40 s | All repaired |
| Flapping rack | 20 flaps in 645 s, under 6.1 million operations | |
| Orphans deleted | **1,088,721** | 1,000,000 |
| From the end of the load until no orphan was left | 17 s | All reclaimed |
| Most raw space in use after a flap | 60% | |
| Longest write: lost rack, flapping rack | 63 ms, **712 ms** | 50 ms over the fault-free run, or 1 s for a leader |
| Wrong reads, and missing or corrupt fragments in `check --deep` | 0 | 0 |

The paused rack has a metadata node, and an election takes 0.6 to 0.9 s.

## Many machines

**1,000 one-core machines served 1.49 million operations a second on 42,000 volumes, and no read was
wrong. The run still missed its targets**: the cluster group was overloaded, so commands failed, and the
snapshots and recorded histories could not be checked. With that overload fixed, as many nodes and volumes
[on 111 machines](#failover-with-1950-nodes) passed every check under a light load, and no command failed.
**The run on 1,000 machines has not been repeated**, so its figures are those of the earlier code.

Each machine is a VM with one core, 4 GiB, and ext4 on a loop device. Round trips take at least 2 ms,
through tunnels that run on the same cores. Caldera's servers get only a third of the busy CPU time: the
rest goes to the tunnels, the loop devices, the load generators and the VMs' own services. Processors
differ by up to a factor of 2, and each column is one run. So read the ratios, not the rates.

Of every 100 machines, 49 run three storage nodes of 2,400 MiB, 30 a gateway, 16 a metadata node, 2 a
worker, and 3 only clients. There are 25 racks. A gateway has one thread, a write buffer of 96 MiB, and
140 full volumes of 7 MiB. Its load generator has the request mix of `caldera bench --preset main`, and
verifies every read. 29 of 30 generators run beside their gateway. A phase lasts 20 to 30 s on disks
that are under a quarter full, so **compaction hardly runs**.

| Machines | 100 | 1,000 | Target |
|---|---|---|---|
| Storage nodes, gateways, shards | 147, 30, 6 | 1,470, 300, 60 | |
| Volumes | 4,200 | 42,000 | 40,000 |
| Operations a second, with 32 requests in flight on each volume | 186,214 | **1,491,703** | 2 million |
| The share of the rate for each machine that remains | | 80% | 80% |
| Write p50 and p99 at that rate | 1.0, 1.4 s | 1.3, 1.8 s | |
| CPU for each operation: storage, gateway, metadata | 51, 39, 11 µs | 60, 43, 14 µs | |
| Largest process: storage, gateway, metadata | 35, 256, 105 MiB | 40, 261, 185 MiB | |
| Operations a second, with 2 requests in flight | 128,762 | 882,797: **69%** | 80% |
| Write p50 and p99 at that rate | 86, 172 ms | 123, 281 ms | |
| CPU for each operation | 74, 60, 19 µs | 101, 69, 26 µs | |
| Write p50 and p99 at 2,000 operations a second for each gateway | 29, 111 ms | 84, **1,011 ms** | p99 of 10 ms |
| Start, until all nodes are up | 3.3 s | 47 s | |
| `status` under these loads | 0.07 to 0.16 s | 0.8 to 2.1 s | |
| `top`, which measures for 2 s | 2.5 to 2.6 s | 10 to 24 s | |

Rates cover the seconds in which all generators ran: 29 s on 100 machines, and 19 s on 1,000.
Percentiles are the median over the gateways.

### Midnight and faults

Each gateway had 2,000 operations a second, for 245 s on 100 machines and 310 s on 1,000. Here a p99 is
the median, over gateways and seconds, of the worst quarter of a second. The gateway that lost power is
counted only in its own row.

| | 100 machines | 1,000 machines | Target |
|---|---|---|---|
| Write p99 before the snapshot | 115 ms | 193 ms | |
| Snapshot of all volumes, four times | 0.18 to 0.26 s | **3.3, 4.4 and 9.0 s. One failed after 30 s.** | 1 s |
| Write p99 during the last of them | 126 ms | 208 ms | 2x |
| Deletion of such a snapshot | 0.35 to 0.45 s | **3.1 and 3.3 s** | 1 s |
| Write p99 during the deletions | 113 ms | 241 ms | 2x |
| A gateway and 3 storage machines lose power, for | 9.6 s | 12 s | |
| That gateway's longest write | 16.8 s | 18.4 s | |
| From its restart until its writes take under 1 s | 15 s | 12 s | |
| Longest write of the other gateways meanwhile | 0.46 s | **13.3 s** | |
| A rack with a shard's leader is partitioned four times: longest write | 0.80, **1.03**, 0.91, 0.82 s | **14.7 s**. 55 of 299 gateways had one over 1 s. | 1 s |

The load is open loop, so a restarted gateway first serves the requests of its whole outage.

| Check | 100 machines | 1,000 machines |
|---|---|---|
| Reads of that load | None wrong, in 15 million operations | None wrong, in 186 million operations |
| A read of every block afterwards | None wrong in 4,200 volumes | None wrong in 41,580 volumes. Three generators, on machines with failed network links, did not finish. |
| Midnight snapshots against the recorded writes, allowing 0.1 s of clock error | All 4,200 right | **Timed out** |
| [Recorded histories](../docs/guarantees.md#checking-a-cluster) | Passed: 35,437 successful requests, 137 snapshots, 41 forced attaches | **All 19 checkers timed out** |
| `caldera check`, not `--deep` | None of 1,240,010 fragments missing | **Timed out** |

### Failover with 1,950 nodes

Every node sends its heartbeats to the leader of the cluster group, and loads its view there. Above 100 nodes,
each also keeps a connection to every other replica, so a change of leader needs no TLS handshakes of nodes.
Commands wait in the queue of a busy leader, and do not reconnect.

The 111 one-core machines ran 1,710 storage nodes, 160 metadata nodes, 60 gateways and 20 workers, with 42,000
full volumes of 256 KiB. The group's leader got about a quarter of a core. With 3 shards, its seven nodes also
held all shards. The verified load was **only 1,200 operations a second** in all, for 180 s. A burst is 102 each
of `volume info`, `volume create` and `snapshot create`, started together on 51 machines. Each column is one run.

| Event, in order | 3 shards | 60 shards | Target |
|---|---|---|---|
| Start, until all nodes are up | 11 s | 7 s, and 4 s to add and spread the shards | |
| `status`, and `top` | 0.12 s, 6.7 s | 0.34 s, 6.6 s | |
| Snapshot of all volumes, four times | 0.45 to **1.04 s** | 0.47 to 0.72 s | 1 s |
| Deletion of three of them | 0.63 to 0.77 s | 0.44 to 0.83 s | 1 s |
| The group's leader loses power, and a burst starts: median and longest command | 4.6 s, 7.5 s | 2.9 s, 5.0 s | |
| Longest write meanwhile | **1.3 s** | 0.9 s | 1 s |
| Leadership returns, and a burst starts | 1.5 s, 2.6 s | 1.2 s, 2.0 s | |
| 3 gateways on one machine, and 3 storage machines, lose power for 11 s: longest write there, and elsewhere | 15 s, 2.3 s | 18 s, 2.2 s | |
| A rack is partitioned twice for 12 s: longest write | **2.1 s** | **5.2 s**, with the leaders of 3 shards in it | 1 s |
| The second partition includes the group's leader, and a burst starts | Not run | 2.5 s, 4.0 s | |

| Check | 3 shards | 60 shards |
|---|---|---|
| Failed commands of the bursts | 0 of 612 | 0 of 918 |
| `status` reported "unavailable" during the faults | 0 of 12 times | 0 of 12 times |
| Storage nodes marked down without a fault | 0 | 0 |
| Changes of the group's leader, other than by a fault or the return | 0 | 0 |
| Reads of the load | None wrong, in 215,675 operations | None wrong, in 216,325 operations |
| A read of every block afterwards | None wrong in 42,000 volumes | None wrong in 42,000 volumes |
| Midnight snapshots against the recorded writes | All 42,000 right | All 42,000 right |
| Recorded histories of 12 checkers | Passed: 178,969 successful requests, 1,029 snapshots, 293 forced attaches | Passed: 175,342, 889 and 252 |
| `caldera check`, not `--deep`, during those reads | None of 1,057,618 fragments missing, in 71 s | None of 1,187,556 missing, in 16 s |

- The run with 60 shards accepted 16 connections in each loop iteration, and the product accepts 4. With 3
  shards, 16 shortened the longest command to 5.0 s, and lengthened the longest write to 3.5 s.
- A burst delays the writes of a shard whose leader is on the same node as the cluster group's.
- Of the 5.2 s, one shard needed about 3.3 s to elect a leader, and its gateway 2 s more to complete a write. The
  gateways of the other two shards waited for 1.4 and 3.9 s. The probable cause is CPU saturation of the metadata machines.
- With 60 shards, 145 jobs failed, and 10 of them listed `lost_fragments`. A slow job logs that when its input has been
  replaced and deleted. A paused worker reproduces those lines without any data loss, but the run's logs do not prove it for each object.
- After `add-shards`, shards closed 204 sessions that no worker had used, probably from repeated `OpenSession` requests. No job was cancelled.
- A new leader needs at least 9 s to report a failed node at this size. It did not report the rack that was
  partitioned for 12 s together with its predecessor. Gateways avoid late nodes without that report.

The [journal](cluster-failover.md) has the earlier code in the same layout, where 571 of 612 commands
failed, and the effect of each change.
