# The speed of 0.1.0, against its targets

Every run of [the benchmarks](../docs/performance.md) with 0.1.0, with its commit, and each target of that release
beside its figure. The text describes 0.1.0.

Unless a section says otherwise, the machine is an otherwise idle VM with 32 AMD EPYC vCPUs, 125 GiB of
RAM, and one virtio disk with ext4 that all processes share. Settings are the defaults: 8+3, 7 metadata
replicas, checksums and TLS. **Caldera misses most of its speed targets.** The
[roofline](roofline.md) says why, and [Scale](scale-of-0.1.0.md#many-machines) has separate machines.

The VMs share their hosts. Latency [follows the steal time](roofline.md#the-host-sets-the-tail), which
is the time that runnable vCPUs wait. *Shared* marks runs on 22 vCPUs, with other work in RAM on the other 10.

## The main job

```sh
scripts/build && bench/main-job --rate 50000 --warmup 45 --duration 60
```

12 storage nodes of 2 GiB hold 40 full volumes of 256 MiB. The load is open loop over NBD, with latency
from the intended send time: 70% writes, 95% 4 KiB, 4% 16 KiB and 1% 64 KiB, Zipf 0.8 across volumes and
0.99 across blocks. Data is incompressible, and every read is verified. Snapshots of all volumes are
replaced every 30 s. The gateway's buffer and caches hold a tenth of the data.

These are three runs of commit d457545, alternating with those of the [baseline](baseline.md). The
only later change to the servers is how a client closes its connections.

| At 50,000 ops/s offered | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Operations a second | 49,961 | 50,059 | 50,050 |
| Steal time, cores | 0.37 | 1.55 | 0.05 |
| Write p50, p99 and maximum, ms | 7.7, 20.4, 34 | 8.9, 45.1, 142 | 7.3, 12.8, 23 |
| Read p50 and p99, ms | 0.41, 5.0 | 0.61, 9.2 | 0.35, 4.3 |
| Operations for each server core second | 8,297 | 8,225 | 8,366 |
| CPU for each operation: storage, gateway, metadata, worker, us | 50, 51, 12, 7 | 51, 51, 12, 8 | 50, 51, 12, 8 |
| Disk and network bytes for each written byte | 2.86, 4.83 | 2.85, 4.82 | 2.88, 4.85 |
| Disk KiB written and read, and network KiB, for each operation | 10.2, 2.9, 17.2 | 10.1, 2.9, 17.2 | 10.2, 2.9, 17.2 |
| Messages and durable disk writes for each operation | 0.56, 0.13 | 0.53, 0.12 | 0.56, 0.14 |
| Peak memory of all processes, MiB | 2,391 | 2,596 | 2,261 |

![Latency against load](images/load.svg)

The plot is one shared run of commit 51c138c, with 0.7 to 1.8 cores of steal time. It omits the first three
phases, which fill the cluster, and the last two, which overload it.

```sh
bench/main-job --warmup 0 --duration 30 --output load.json \
  --rate 90000,90000,100000,90000,80000,70000,60000,50000,40000,30000,20000,10000,130000,130000
bench/plot-load load.json load.svg
```

| Target | Figure |
|---|---|
| 150,000 ops/s at a write p99 of 10 ms | [Missed](roofline.md): **10,000**, at 8.5 ms. 30,000 had 11.9 ms. |
| 36,000 operations for each server core second, at that p99 | [Missed](roofline.md#what-remains): **2,801**. At 90,000 ops/s it is 12,004. |

The peak is about **100,000 ops/s**: that run served 93,700 when 100,000 were offered, and 108,000 and 112,000 in
its last phases. **It depends on the host.** The VM of the table served only 85,600 in the minute after a prefill,
with little steal time. Its next two minutes had a write p99 of 86 ms at 40,000 ops/s, and 46 ms at 30,000. That run
did not record the cause; in others, [the virtual disk slowed down](space-shortage.md#the-limit-the-disk-slows-down-for-seconds).

The cost of an operation falls with the load, because batches grow. The journal has the costs of
[commits](commit-latency.md), [messages](message-cost.md) and
[gateway threads](gateway-threads.md).

## Other workloads

`bench/workloads --duration 5`, one shared run of commit 51c138c, with every read verified. Queue depths are for
each volume. The neighbours and the last seven rows use 8 volumes.

| Workload | Ops/s | MiB/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 500 volumes, 70% writes, single requests at a fixed rate | 2,013 | 8 | 3.3 | 6.1 |
| The same in bursts of 32 | 9,986 | 39 | 3.8 | 6.8 |
| Commits of 8 KiB at queue depth 1 | 464 | 4 | 2.0 | 3.4 |
| The same beside writers of 4 KiB at depth 128 | 136 | 1 | 7.0 | 14 |
| Those neighbours | 120,207 | 470 | 8.3 | 16 |
| The same commits beside writers of 1 MiB at depth 8 | 88 | 1 | 9.8 | 24 |
| Those neighbours | 1,072 | 1,072 | 51 | 264 |
| Sequential 1 MiB reads of fragmented volumes, depth 4 | 692 | 692 | 38 | 132 |
| 4 KiB reads after a gateway restart, depth 16 | 24,361 | 95 | 5.1 | 13 |
| 512-byte writes, depth 16 | 16,980 | 8 | 6.8 | 18 |
| 64 KiB discards and writes, half each, depth 16 | 15,529 | 971 | 7.5 | 25 |
| 4 KiB writes after a snapshot, depth 16 | 40,280 | 157 | 3.0 | 6.9 |
| 4 KiB reads of those snapshots, depth 16 | 114,085 | 446 | 1.2 | 2.8 |
| Sequential 1 MiB reads of those snapshots, depth 4 | 2,733 | 2,733 | 11 | 22 |

After a restart, a block that is still in the journal needs reads from 8 nodes, until it is destaged.

The fill levels are one run each of the same commit:
`bench/main-job --rate RATE --snapshot-interval 0 --warmup SECONDS --duration 30 --volume-size SIZE`.

| Live share of the usable space | Warmup, s | Ops/s offered and served | Write p50 and p99, ms | Disk bytes for each written byte |
|---|---|---|---|---|
| 70%: `312M` | 75 | 40,000 | 6.0, 12.1 | 4.1 |
| 85%: `380M` | 40 | 18,000 | 6.1, 18.6 | **11.9** |

**Compaction limits a cluster that is 85% full**: at that rate, the disk already writes about 800 MB/s. On disks of
2 GiB, the journal and the reserves take a large share of the remaining space; larger disks were not measured.

A shared run of commit b9cd8cf kept the main job at 50,000 ops/s for 10 minutes. In minutes 2 to 10, the write p99
was 13.5 to 33 ms, with 0.2 to 2.2 cores of steal time. Each written byte took 2.90 to 3.04 disk bytes, and the peak
memory rose from 2,398 to 2,654 MiB, by 28 MiB in the last four minutes. Three further minutes, at 40,000, 30,000 and
20,000 ops/s, had 28 to 35 ms with 1.4 to 3.2 cores of steal time.

These figures date from commit 028fc4e or earlier, with an older write path, on a shared machine:

- `--write-buffer 240M`, a quarter, makes destaging earlier. At 40,000 ops/s it gave a write p99 of 27 ms and 3.4 disk
  bytes for each written byte, against 17 to 39 ms and 3.1 to 3.4.
- With 3, 5 and 7 metadata replicas (`--metadata-nodes`), the metadata service used 14, 22 and 28 us of CPU
  for each operation, and the write latency did not differ beyond the noise.

## Scaling



100 one-core machines served 186,000 operations a second, and 1,000 served **1.49 million** (target: 2
million), at a write p50 of 1.3 s and almost without compaction. That is 80% of the rate for each machine,
or 69% with fewer requests in flight. On 1,000 machines, commands failed because the cluster group was overloaded.
The fix was [checked with as many nodes on 111 machines](scale-of-0.1.0.md#failover-with-1950-nodes).
[Scale](scale-of-0.1.0.md#many-machines) has the method, and [Sizing](../docs/sizing.md) extrapolates to 600 servers.

## Against Ceph

```sh
scripts/build && bench/compare    # about 20 minutes; installs fio and Ceph
```

`bench/compare` runs the same fio jobs on each system in turn: 12 storage processes, 8 prefilled
volumes of 1 GiB, 20 s for each job, and every write durable on completion.

Caldera, the raw disk and Ceph 8+3 ran once on the same VM within 15 minutes, at commit d457545 with `--duration 8`.
Figures in parentheses are from an earlier run on another VM of the same type. **Caldera meets 5 of these 14 targets.**

| Test | Caldera | Ceph 16.2, 8+3 | Ceph, 3 replicas | Raw disk | Target | Result |
|---|---|---|---|---|---|---|
| 70/30 Zipf 4 KiB, 8 x QD32, ops/s | 67,400 | 4,090 | (11,300) | 77,400 | 40x Ceph 8+3 | [Missed](commit-latency.md#what-the-floor-means-for-closed-loops): 16x |
| The same, server CPU for each operation, us | 84.8 | 5,950 | (1,360) | | 1/200 of Ceph 8+3 | [Missed](roofline.md#what-remains): 1/70 |
| Uniform 4 KiB writes, 8 x QD32, ops/s | 43,500 | 2,990 | (11,100) | 61,300 | 30x Ceph 8+3 | [Missed](commit-latency.md#what-the-floor-means-for-closed-loops): 15x |
| The same, disk bytes for each user byte | 2.93 | 27.4 | (4.79) | 1.03 | 3.5 | Met |
| The same, network bytes, client hop included | 3.68 | 27.6 | (4.33) | | 4.8 | Met |
| 4 KiB write, QD1, p50, ms | 1.94 | 5.41 | (2.44) | 0.13 | 1/4.5 of Ceph 8+3 | [Missed](commit-latency.md): 1/2.8 |
| 4 KiB read, QD1, p50, ms | 0.33 | 1.38 | (0.56) | 0.05 | 0.2 | [Missed](message-cost.md) |
| 4 KiB reads, 8 x QD32, ops/s | 85,300 | 11,300 | (54,200) | 156,500 | 90% of the raw disk | [Missed](read-throughput.md): 55% |
| 1 MiB writes, 8 x QD8, MiB/s | 1,186 | 915 | (448) | 1,915 | 80% of the raw disk / 1.375 | Met: 85% |
| 1 MiB reads, 8 x QD8, MiB/s | 1,815 | 1,054 | (2,768) | 2,439 | 90% of the raw disk | [Missed](read-throughput.md): 74% |
| Longest request, storage node killed, ms | 21 | 2,280 | (1,454) | | 50 over the fault-free run | Met |
| Longest request, storage node paused, ms | 32 | 24,243 | (24,189) | | 50 over the fault-free run | Met |
| One volume, 4 KiB writes, QD16, ops/s | 3,980 | 1,090 | | 44,000 | 10,000 | [Missed](commit-latency.md#what-the-floor-means-for-closed-loops) |
| One volume, 4 KiB writes, QD128, ops/s | 20,500 | 2,370 | | 88,700 | 60,000 | [Missed](batch-pacing.md#a-second-batch-of-32-blocks) |

The two faults hit the 70/30 job. Without a fault, its longest request took 16 ms on Caldera and 363 ms on
Ceph 8+3.

The raw disk's bandwidth varies more than Caldera's. In three runs of commit b9cd8cf on another VM, with jobs of 6 s,
Caldera read 1,995 to 2,051 MiB/s and the raw disk 1,104 to 1,280. They wrote 900 to 1,104, and 1,061 to 1,131. Those runs
met both 1 MiB targets.

The floor for a write at QD1 is **1.24 to 1.34 ms**. That is the p50 of
[`write_floor DIR`](../bench/micro/write_floor.cc), which has only the messages and durable writes of the
two rounds, in three runs on the same VM.

Limits of the comparison:

- One shared disk penalizes many small requests, and Ceph 16 predates Ceph's optimizations of partial
  writes. The ratios overstate the lead that Caldera would have on separate machines.
- The host was busy. The vCPUs waited for 9% of their CPU time over the runs of Caldera and the raw disk, and
  for 5% over Ceph's. Each share includes one run of the main job.
- Ceph's OSDs may cache 4 GiB each, so its reads are partly from memory. Caldera's buffers and caches
  hold a tenth of the data. Caldera encrypts between nodes, and Ceph does not.
- The cluster is half full and a job is short, so the byte ratios include destaging but are not those
  of compaction in its steady state.
- fio does not verify what it reads. It uses NBD for Caldera, librbd for Ceph, and io_uring with
  `O_DIRECT` and `O_DSYNC` for the raw disk.

## Under faults

```sh
bench/faults --output faults.json    # about 6 minutes
bench/plot-faults faults.json faults.svg
```

`bench/faults` offers the main job at 70,000 ops/s, which is 70% of its peak. It verifies every read, and injects
one fault 2 s into each phase of 12 s. It uses 15 storage nodes, because writes need 11 while three are down. The slow
disk is a node that is stopped for 45 ms of every 50. No run had an error reply or a wrong read.

All four runs were shared. The first three, of commit 51c138c, lack the
[pacing of repairs on full disks](space-shortage.md#repairs-lost-their-pauses-too). The plot shows the fourth.

| Figure | 51c138c | d457545 | Target | Result |
|---|---|---|---|---|
| No fault: write p99, ms | 19.7, 20.4, 32.0 | 28.0 | | |
| No fault: read p99, ms | 5.7, 5.6, 11.9 | 9.6 | | |
| No fault: longest write, ms | 51, 38, 59 | 49 | | |
| Storage node killed: longest write, ms | 50, 43, 70 | 43 | 50 over the fault-free run | Met |
| Storage node paused: longest write, ms | 39, 40, 56 | 62 | 50 over the fault-free run | Met |
| One slow disk: write p99, ms | 14.7, 20.2, 27.5 | 27.8 | 2x the fault-free p99 | [Met](hedging.md): 1.0x |
| Rebuild: write p99, ms | 30.4, **43.5**, 40.9 | 46.7 | 2x the fault-free p99 | Met: 1.7x. One earlier run had 2.1x. |
| Three nodes down: read p99, ms | 9.7, **45**, **252** | 11.0 | 3x the fault-free p99 | Met in the one run with that pacing: 1.1x |
| Metadata leader killed: longest write, ms | 151, 137, 120 | 113 | 1,000 | Met |
| Metadata leader paused: longest write, ms | 933, 957, 1,165 | 1,325 | | |
| Rebuild without load, MiB/s | 248, 229, 233 | 259 | 70% of the disk's limit of 263 | [Met](rebuild-rate.md): 98% |

After a gateway is killed, its 1,000 volumes serve from another in 3.3 to 3.4 s. The target is 5 s.

![Write latency over time through four faults](images/faults.svg)

- The fault-free p99 drifts with compaction and steal time, so the ratios are rough, and a busy host flatters
  them. A later fault-free phase of the fourth run had 44 ms for writes and 13.4 ms for reads.
- The rebuild under load took 17 s for 1,377 MiB, and the load covers its first 10 s.
- A rebuilt byte costs 8 read and 1 written, which gives the limit from the raw disk's rates above. Those are
  from another VM of the same type.

## Volume operations

`TMPDIR=/dev/shm bench/features` prints these figures. It ran on 18 cores of an AMD EPYC virtual
machine, with 12 storage nodes, 7 metadata nodes and 2 gateways on one virtual disk. Each duration
is that of one run of the whole command, including its start and its TLS handshakes.

fio writes both volumes in random 4 KiB blocks: 256 into 16 MiB, and 524,288 (2 GiB) into 1 TiB.
Nearly every block of the huge volume is a separate map entry. Two snapshots differ in 1% of the data.

| Operation | Tiny | Huge | Grows with |
|---|---|---|---|
| `snapshot create`, also `--atomic` | 0.02 s | 0.04 s | |
| `snapshot rollback` | 0.03 s | 0.03 s | |
| `volume clone` | 0.03 s | 0.03 s | |
| Attach a clone and read a block | 0.03 s | 0.07 s | The tails of its chain |
| `volume resize`, `rename`, `limit`, `detach`, `delete` | 0.03 s | 0.04 s | |
| `snapshot diff` | 0.02 s | 0.65 s | Map entries and size |
| `nbdinfo --map=qemu:dirty-bitmap:` | 0.01 s | 1.6 s | Map entries and size |
| `volume usage` | 0.02 s | 1.1 s | Map entries, size and snapshots |
| `volume flatten --wait` | 0.16 s | 7.7 s | Data. An idle worker starts within 1 s. |
| `volume export` | 0.35 s | 13 s | Data and extents |
| `volume import` | 0.14 s | 16 s | Data and extents |

The huge image was on a tmpfs. From a cluster in memory to ext4 on that virtual disk, a 1 TiB volume
exports in 0.2 s with 2,048 scattered blocks, and in 2.5 to 3.0 s with 65,536 (three runs).

| 1,000 clones of one image, three runs | Duration |
|---|---|
| Create them with one command | 0.04 to 0.07 s |
| All read the same 8 MiB at once, in requests of 256 KiB. The storage nodes send 45 MiB of the 8,000 MiB. | 3.8 to 4.0 s |
| `volume move`, until each has served a read and a write from the other member | 0.58 to 0.65 s |
| SIGKILL of the holder, until the same. The lease accounts for up to 3 s. | 3.3 to 3.4 s |

In the last two rows, the clients reconnect to the other member at once, as a relay does.
