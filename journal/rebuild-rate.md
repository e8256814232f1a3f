# Rebuild rate on an idle cluster

## Problem

A rebuild reached 52 to 146 MiB/s, or 21 to 59% of the disk's limit. The target is 70%. A rebuilt byte
costs 8 read and 1 written, so the limit is `1 / (8 / read_rate + 1 / write_rate)`.

The rig is that of [large-writes.md](large-writes.md). One node restarts with an empty disk, and the time
runs until no chunk is degraded.

## Profile

The first guess was the workers' CPU. With the disks in RAM,
a worker spent 5% of its time on checksums, 5% on decoding, 6% in
`memmove`, and 43% in system calls; waking other processes alone was 13%. It verifies each row once,
and its own only copy is of the rebuilt eighth. The two workers together were busy for 0.8 cores.

The disk's read rate in steps of 0.2 s showed two other causes:

- It was level at 650 to 1,000 MiB/s. Each of a worker's 4 jobs reads, puts, commits and polls in turn,
  so with chunks of a few MiB few reads were in flight.
- It was zero for up to 1 s at the start, in the middle and before the last chunks. A sweep of a healthy
  shard delayed the first useful one. A poll slept for 1 s although repairs were queued. A job that was
  claimed by an abandoned poll waited for the next sweep.

## Attempts

| | Level read rate, MiB/s |
|---|---|
| 4 jobs for each worker | 650 to 1,000 |
| 16 jobs, without a rate limit | 1,200 and 1,800 |
| The same with [read buffers in huge pages](large-writes.md), in the run that gave 1,200 | 2,150 |
| The same with at most 16 MiB of reads in flight for each worker, and a limit of 256 MiB/s | 2,250 |
| The same with 64 MiB | 2,150 |

## Decision

16 jobs, a window of 16 MiB, and a default limit of 256 MiB/s (d9a62c9). The window equals the most that
4 jobs could read, so the bound on what compaction waits behind in the nodes' queues is
unchanged. The three waits are gone (d9a62c9, b60df55). Workers remain single-threaded: at
2,250 MiB/s each is about 90% busy, so a faster disk needs a third.

| 500 MiB rebuilt, alternating runs on a busy host | MiB/s | Worker CPU seconds for each rebuilt GiB |
|---|---|---|
| Starting commit | 73, 74, 57 | 11.0, 10.1, 10.9 |
| New, before b60df55 | **152, 154, 153** | 8.9, 8.8, 8.7 |

fio read 1,323 and wrote 1,164 MiB/s in that run, which gives a limit of 145 MiB/s. On a quieter host the
rate was 216 MiB/s and the limit 182. `bench/faults` at 8b94d42, with volumes of 96 MiB, gave 202 MiB/s
beside a limit of 165. The rate can exceed the limit because fio uses base pages.

Three more rebuilds at 8b94d42 gave 204, 210 and 163 MiB/s, or 102, 105 and 82% of that run's limit.
A rebuild can still start up to about 2 s late: the shard refreshes its view, and an idle poll returns,
once a second.

## A mistake in the benchmark

`bench/faults` divided the lost disk's used bytes by the time. After a load they include garbage that is
never rebuilt: 620 MiB where 478 were rebuilt. It now reads the workers' `repaired_bytes` counter. The
figures under "Problem" have that error, and the others do not.

## Idle reclamation took half of the disk

At full size, `bench/faults` rebuilt only 84 MiB/s, in two runs. Its counters showed about 13 compactions running
throughout, and 600 MiB/s of writes where the repair made 100. Five seconds after the last write, a shard
[reclaims thoroughly](compaction-policy.md#decision), which copies chunks that are up to 97% live.

Since 503770d that waits while the shard has repair jobs, unless less than 2% of the space is free. Reclamation that
the free space calls for continues. The next three runs rebuilt **226, 263 and 248 MiB/s**, with the disk reading
about 2,000 MiB/s or more. The cost is that the last garbage of an idle cluster returns only after the rebuild.
