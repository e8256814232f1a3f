# Figures of the releases before 0.5.0

The manual has only figures of the current release. These tables left it with 0.5.0, and no other entry has them in this form.
The manual still has their methods. The other figures of 0.1.0 are in [its speed](speed-of-0.1.0.md) and [its scale](scale-of-0.1.0.md).
Unless a section says otherwise, the machine is an otherwise idle VM with 32 AMD EPYC vCPUs, 125 GiB of RAM, and one virtio disk with ext4.

## The main job in 0.2.0

`bench/main-job --rate 50000 --warmup 60 --duration 60`. [Its entry](speed-of-0.2.0.md) has each run.

| 0.2.0 at 50,000 ops/s | Median of three runs |
|---|---|
| Write p50, p99 and maximum | 7.7, 47 and 246 ms |
| Read p50 and p99 | 0.85 and 7.4 ms |
| Operations a second for each server core | 13,100 |
| CPU for each operation: storage, gateway, metadata, worker | 32, 31, 10 and 4 µs |
| Disk and network bytes for each written byte | 2.5 and 4.1 |
| Messages and durable disk writes for each operation | 0.47 and 0.13 |
| Peak memory of all processes | 2,718 MiB |
| Steal time | 0.01 cores |

The write p99 of the runs ranged from 30 to 110 ms.

## The cost of 0.3.0

Medians of three alternating runs of [the main job](../docs/performance.md#the-main-job) with `--rate 50000 --warmup 15 --duration 30`. The
changelog lists the causes, and another entry [each run](cost-of-0.3.0.md).

| At 50,000 ops/s | 0.2.0 | 0.3.0 |
|---|---|---|
| Operations a second for each server core | 13,700 | 10,800 |
| Write p50 | 8.8 ms | 10.1 ms |
| Read p50 | 1.1 ms | 3.0 ms |

Three of the six runs waited for the host's CPUs. The undisturbed pair differs by 27%: 15,400 and 11,200.

## The main job before 0.4.0

These are medians of three alternating runs of [the main job](../docs/performance.md#the-main-job) with `--rate 25000,50000,80000 --warmup 8 --duration 20`, with at
most 0.07 cores of steal time. Each cell has release 0.3.0, and then a development build of 0.4.0, whose writes still have three durable rounds.
[Another entry](speed-of-0.4.0.md) has the worse runs, and longer ones of a later build with a higher p99.

| Offered ops/s | 25,000 | 50,000 | 80,000 |
|---|---|---|---|
| Operations a second for each server core | 8,412 / 7,903 | 11,078 / 12,052 | 12,630 / 17,474 |
| Write p50, ms | 6.9 / 7.3 | 9.4 / 8.9 | 12.6 / 15.2 |
| Write p99, ms | 17.0 / 18.9 | 19.7 / 15.3 | 856 / 428 |
| Read p50, ms | 2.5 / 2.1 | 2.7 / 2.8 | 3.0 / 5.3 |

## The main job in 0.4.0

These are medians of three alternating runs of [the main job](../docs/performance.md#the-main-job) with `--rate 50000 --warmup 45 --duration 60`, during which
cleaning starts. [Another entry](time-of-the-main-job.md) has each run, the stages of a request, and the machine's limit.

| At 50,000 ops/s | 0.3.0 | 0.4.0 |
|---|---|---|
| Operations a second for each server core | 10,500 | 11,600 |
| CPU for each operation: storage, gateway, metadata, worker | 39, 32, 22, 3 µs | 36, 33, 14, 3 µs |
| Write p50 and p99, ms | 9.6 and 33 | 9.7 and 17 |
| Write p99 of the worst run, and the longest write, ms | 74 and 217 | 27 and 178 |
| Read p50 and p99, ms | 2.7 and 7.9 | 3.3 and 8.5 |
| Peak memory of all processes, MiB | 2,800 | 2,700 |

## 0.4.0 against a development build of 0.5.0

These are medians of three alternating runs of [the main job](../docs/performance.md#the-main-job) with `--rate 50000 --warmup 45 --duration 60`. Half of the
runs waited for the host's CPUs, and the others show no difference. [Another entry](slow-disks.md#result) has each run.

| At 50,000 ops/s | 0.4.0 | 0.5.0 |
|---|---|---|
| Operations a second for each server core | 11,300 | 11,500 |
| Write p50 and p99, ms | 11.3 and 37 | 8.7 and 27 |
| Write p99 of the worst run, and the longest write, ms | 61 and 404 | 42 and 117 |
| Read p50 and p99, ms | 3.9 and 14 | 2.7 and 9.0 |

## Gateway faults

A development build of 0.4.0 ran [`bench/faults --relays`](../docs/performance.md#gateway-faults) once at 10,000 ops/s, on 10 cores of a busy virtual machine with disks in
memory, without an error reply or a wrong read.

| Fault | Longest read | Longest write |
|---|---|---|
| None | 20 ms | 77 ms |
| Gateway killed | 900 ms | 1,106 ms |
| Gateway paused | 958 ms | 997 ms |
| All of its packets dropped | 1,137 ms | 1,305 ms |
| SIGTERM | 60 ms | 296 ms, and 624 ms three seconds later, when the other gateway served all volumes |
| `volume move` of the 20 | 92 ms | 240 ms |

## Production ratios

A development build of 0.2.0 ran each case of [`bench/production-ratios`](../docs/sizing.md#measured) once, on a tmpfs of a busy 32-vCPU VM.
The figures of 0.1.0 are from an earlier measurement at the same ratios, with another load.

| Case | Disk bytes for each written byte | Model | 0.1.0 | Data for each chunk | Disk reads for each MiB of a scan |
|---|---|---|---|---|---|
| 70% live, Zipf 0.99 | 3.2 | 3.4 | 4.7 | 5.8 MiB | 53 |
| The same with a tenth of the data | 5.5 | 3.4 | | | |
| 70% live, uniform | 5.0 | 4.4 | 6.3 | 5.1 MiB | 68 |
| 85% live, Zipf 0.99 | 5.7 | 4.7 | 10.5 | 11 MiB | 45 |
| 85% live, uniform | 8.8 | 7.7 | 18 | 6.6 MiB | 63 |
| The same on one volume | 8.9 | 7.7 | | 12 MiB | 104 |
| 30 nightly snapshots, 7 retained: 55% live and 25% in snapshots, on disks of 256 MiB | 4.7 | 3.3 | | 1.7 MiB | 56 |
| 31% live, 4% overwritten, then idle | 3.2 | 3.0 | 34 | | |

Smaller disks cost more, because reserves and the journal take a larger share. At 85%, uniform writes were limited
by compaction, below the 20,000 a second that were offered. On one volume they fell to 4,000.

| Cost | Value |
|---|---|
| Blocks relocated for each written block | Uniform: 1.3 at 70%, 3.7 at 85%. Zipf: 0.5 at 70%, 1.9 at 85%. |
| Worker CPU for each relocated block | 15 to 19 µs |
| CPU for each operation of the [main job](../docs/performance.md#the-main-job), with 0.1.0 | Storage 50 µs, gateway 51 µs, all 7 metadata replicas 12 µs, worker 8 µs |

The main job's requests are 70% writes, of 5,200 bytes on average. These come from [the scale of 0.1.0](scale-of-0.1.0.md):

| Cost | Value |
|---|---|
| CPU for each operation of [0.1.0 on 1,000 one-core machines](scale-of-0.1.0.md#many-machines), with 2 requests in flight on each volume, almost without compaction | Storage 101 µs, gateway 69 µs, metadata 26 µs |
| Chunk table in a metadata replica | 93 bytes a chunk, or 2.9 MiB for each TiB of full chunks. Up to twice that for 10 s after a restart. |
| Map pages on disk, coding included | 6.6 bytes an entry: at most 0.12% of the raw space |
| Gateway memory for an attached volume | 29 KiB |
| Idle storage node with an empty disk | 2.8 MiB of private memory, 0.04% of a core |

At 4 million operations a second, the two rows of CPU costs give 200 and 404 cores for storage, 204 and 276 for gateways, 48 and 104 for metadata, and 32 for workers.

## 1,000 storage nodes with 40,000 volumes

This is one run of 0.3.0 **on one machine, with disks in RAM**. Other work kept its 32 cores at a load average of 70 to 120,
so it shows outcomes, and its times are no measure of speed.

| | Measured |
|---|---|
| Snapshots that showed one instant of the recorded writes | 160,000 of 160,000 |
| Wrong reads, failed commands, and missing or corrupt fragments in `check --deep` | 0 |
| Longest write: leader killed, rack paused | 1.4 s, 3.1 s |
| The same at the gateway that stayed down for 10 s | 21 s |

[Its entry](scale-of-0.3.0.md) has the other runs.

## 7,649 nodes

With 0.4.0, 155 machines of 2 cores, or 4 for the cluster group's seven nodes, ran 7,200 storage nodes on 100 hosts, 257 metadata nodes with 60 shards, 128
gateways and 64 workers. The verified load was **only 3,200 operations a second**, on 4,992 small volumes at 16 of the gateways.

| Event, in order | Measured |
|---|---|
| Cold start, until all nodes are up | 33 s, and 10 s to add and spread the shards |
| `status`, and `top`, which measures for 2 s | 0.8 to 1.2 s, 3.4 s |
| Two leaders of the cluster group lose power in turn, and return | Longest `status` 4.7 s, longest `volume create` 2.1 s, longest write 1.2 s |
| A rack with 288 storage nodes and 10 metadata nodes loses power for 20 s | Longest `top` 13 s, longest write 1.8 s. Nearly all were up 25 s after its return. |
| Snapshot of all volumes | 0.7 s |
| `check`, not `--deep` | None of 584,793 fragments missing, in 35 s |
| CPU of the cluster group's leader and of a follower, between the faults | 0.3 to 0.5 cores, and 0.1 |

No command failed, and no read was wrong. A replica of the cluster group keeps a connection to every node. A new leader needs some seconds to
hear from all of them, and `status` reports the cluster as degraded meanwhile.

## Moves between shards

These are runs of a development build of 0.4.0.

With 2,000 requests a second on 64 volumes, the longest write during 24 moves of 1 volume took 44 ms, and during 24 moves of 16 volumes 43 ms.
Without moves it took 59 ms. That is `bench/shard-moves --measure pause --rate 2000` on a 32-vCPU VM with a load average of 60, and disks in RAM.

`bench/shard-moves --measure balancing` spreads the 64 volumes of one gateway over 16 shards, at 4,000 requests a second. One run on the same VM:

| Volumes | Messages of all nodes for each request | Ratio |
|---|---|---|
| In 1 shard | 4.9 | 1 |
| In 16 shards, first 10 s | 17.2 | 3.5 |
| From 20 to 70 s, in 1 shard again | 5.3 to 5.7 | 1.1 to 1.2 |

## Requests to the API

This is a development build of 0.1.0. Measured with 1,013 nodes and 40,000 volumes, all on one busy 32-core machine with disks in memory.
Each figure is the range of three runs.

| Request | Time |
|---|---|
| `GET /v1/metrics` (2.3 MB) | 0.25 to 0.28 s, and 1.9 s for the first, which opens the connections |
| `GET /v1/metrics?role=gateway` | 0.04 to 0.05 s |
| `GET /v1/volumes?search=42&limit=50` | 0.09 to 0.12 s |
| `caldera status` | 0.04 to 0.05 s |

## Backups to S3

This is a development build of 0.4.0. `bench/backups` measures one worker against an S3 server that you run. These figures are from one AMD EPYC machine with 32 busy
cores, with the disks on a tmpfs and Ceph's gateway in memory, over HTTP. Each is one run.

| `bench/backups sizes --size-mib 512` | Read | Uploaded | Requests | MiB for each CPU second of the worker |
|---|---|---|---|---|
| Operating system files, full | 510 MiB | 213 MiB | 138 | 261 |
| Random data, full | 512 MiB | 512 MiB | 138 | 305 |
| 2,048 random blocks changed in 512 MiB | 8 MiB | 8.01 MiB | 13 | |
| The same in 64 MiB | 8 MiB | 8.01 MiB | 11 | |

The worker's peak memory was 274 MiB. An incremental backup reads only changed data, but scans both snapshots' maps completely, reads the index
of each region, and rewrites the index of each changed region of 1 GiB.

`bench/backups volumes` made the first backups of 40,000 volumes with 64 KiB of data each in 513 s, with 6 requests for each, 154
CPU seconds and 97 MiB. Later backups, which also expire one, were not measured at that scale.

`bench/backups latency --volumes 8000 --load-volume-size 8M --rate 5000 --warmup 4 --duration 10` alternates the main job without and with
unlimited backups of small volumes. The cluster, the load generator and the S3 server shared 10 cores.

| Write p99 in ms | First | Second | Third |
|---|---|---|---|
| Without backups | 5.1 | 5.0 | 8.9 |
| With backups | 9.6 | 11.1 | 15.7 |

So unlimited backups about doubled the p99 there. Run the workers and the S3 server on other hosts than the gateways, or set
`--backup-bandwidth`; the effect of either was not measured.
