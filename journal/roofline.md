# Roofline of the main job

## The machine

A 32-vCPU VM (AMD EPYC) with one virtio disk that serves requests one after another. The second
column is what the targets assume. fio ran on 18 cores, with compilers on the others.

| | Measured | Assumed |
|---|---|---|
| One durable 4 KiB write | 252 us | 89 us |
| Durable 4 KiB writes, 12 writers | 21,600 a second | 30,000 |
| Durable bandwidth | 1,500 to 2,100 MiB/s | 2,750 MiB/s |
| Random 4 KiB reads | 64 us alone, 124,000 a second | 50 us, 104,000 to 158,000 |
| A memory access that misses the caches | 207 to 440 ns | |
| An iteration of a storage node's loop, wakeup included | 45 to 80 us of CPU | |

## One write and one read

| | 4 KiB write, in a batch of N | 4 KiB read that misses the caches |
|---|---|---|
| Messages | 2 for NBD, and (22 + 2 + 6) / N | 2 for NBD, and 2 |
| Wakeups of other processes | 1 for the client, and (22 + 9 or more) / N | 1 for the client, and 2 |
| Durable disk writes | (11 + 4) / N | |
| Copies of the data | Gateway: socket, request, cells, ciphertext, socket. Node: socket, TLS record, payload, log. | Node: ciphertext, socket. Gateway: socket, TLS record, payload, cache, socket. |
| Disk bytes | 1.375 x 1.08 in the journal, and 1.375 each time that it is destaged or relocated | 4.5 KiB |

## Limits at 150,000 ops/s (calculated)

**Disk.** Clients write 546 MB/s, so the journal takes 810 MB/s. About a third survives the write
buffer, which is 250 MB/s of chunks. Compaction relocates 1.5 blocks for each destaged one
([compaction-policy.md](compaction-policy.md)): 370 MB/s of writes and 270 MB/s or more of reads. The
sum of 1.7 GB/s and 15,000 small reads is about all that this disk can do. On a saturated disk one
durable write takes 4 to 6 ms ([background-io.md](background-io.md)), and a client's write needs two
in a row. So this disk does not allow 150,000 ops/s at a p99 of 10 ms, whatever the CPU cost.

**CPU.** The target is 28 us for each operation. A profile at 70,000 ops/s with 3 gateway threads:

| Role | us for each operation | In the kernel | Largest parts |
|---|---|---|---|
| Gateway | 37.6 | 15.4 | Sending 9.6, of which waking the receiver 3; receiving 3.8; `memmove` 3.0; CRC 1.0; encryption 1.0; coding 0.4 |
| Storage | 37.3 | 17.2 | Submitting disk I/O 5.4; sending 3.4; receiving 2.6; `memmove` 1.8; index lookup 1.1; CRC 1.1 |
| Metadata | 11.6 | 4.7 | Sending 1.6; applying commits 1.6 |
| Worker | 1.4 to 20 | | Depends on the phase of compaction |

No function has more than a tenth of its process. Coding, checksums and encryption together are
under a tenth. The rest is the cost of wakeups, and of code that runs on cold caches after each one.

**Latency.** At 50,000 ops/s without compaction, a write waits 1.2 ms for a batch, 3.1 ms for the
slowest of 11 appends, and 2.6 ms for its commit. One log write takes 0.9 ms, and an append 1.5 ms,
because it first waits for the write in flight.

## Attempts

| Attempt | Gain |
|---|---|
| [Pauses in background I/O](background-io.md) | Write p99 from seconds to about 50 ms |
| [Batches paced by a timer](batch-pacing.md) | A tenth of the CPU time, for 2 to 6 ms. Removed. |
| [A faster cipher](tls-cipher.md) | None that could be measured |
| [One small batch in flight](batch-pacing.md#one-small-batch-in-flight) | 6% of the CPU time |
| [Paced checkpoints and disk growth](background-io.md#checkpoints-and-disk-growth) | Removes stalls of 10 to 30 ms |
| Transparent huge pages for the heap | At 70,000 ops/s, 11,298 and 10,681 operations for each core second against 10,796 and 10,925. The write p99 rose from 25 and 30 ms to 62 and 88. |
| Reno in place of the host's BBR, whose pacing was suspected | 10,841 and 11,766 in the same runs, and no lower latency. Not adopted. |
| jemalloc slabs of 32 blocks, and socket buffers in its thread cache | The allocator had been a tenth of a saturated gateway thread. The gain was within the noise. |
| Collecting all deferred io_uring completions, not 20 for each iteration | Not measured by itself |
| [One batch for all threads of a gateway](gateway-threads.md) | About a third as many batches |
| [Fewer messages to lazy followers, and staggered checkpoints](commit-latency.md) | A fifth of the metadata CPU time, and a periodic stall of 70 to 110 ms |
| [Fewer system calls and allocations for each message](message-cost.md) | 2% to 5% of a storage node's CPU time |
| [Disk buffers in huge pages](large-writes.md) | Nearly twice the bandwidth of large writes |
| [Smaller claims of compaction](space-shortage.md) | A fifth of the disk bytes on a full cluster |
| [A second batch of 32 blocks](batch-pacing.md#a-second-batch-of-32-blocks) | 0.3 ms of the write p50, and a quarter more writes on one volume at depth 128 |
| [Page faults on another thread](large-writes.md#page-faults-of-the-pool-stalled-every-node) | Removes stalls of up to 15 ms |
| Five volume threads instead of three | No more throughput at 105,000 ops/s offered, and a sixth more CPU time in the gateway. That run had more steal time. |

## What remains

The profile above precedes the last eight attempts. With the shared batch, at 50,000 ops/s and two volume
threads, those threads spend 53% of their time in the kernel: 32% sending, of which 12% wakes the receiver,
and 12% receiving. Apart from `memmove`, no function in user space has more than 1.2%. The pipeline's thread
spends 32% sending and 14% copying. A batch still costs at least 1.7 ms in the other roles
([commit-latency.md](commit-latency.md)), and a p99 of 10 ms needs about 400 of them a second. At 50,000 ops/s,
that and the gateway's kernel time together exceed the target of 28 us before any of Caldera's own code runs.

### The last profile

At 50,000 ops/s with compaction and three volume threads, before the last three attempts:

| Threads | In system calls | Largest parts |
|---|---|---|
| Volume threads, 60% to 76% busy | 47% | Sending 30%, of which 12% wakes the receiver; receiving 13%; `memmove` 4%; the tail's index 5% |
| The pipeline, 54% busy | 38% | Sending 32%; `memmove` 20%; encryption 5%; coding 2%; CRC 2% |
| Storage nodes and the shard's leader, 21% busy | 46% | Submitting disk I/O 18%; sending 15%; receiving 8%; `memmove` 4% |
| Workers, 30% busy | 26% | `memmove` 18%; sending 13%; page faults 13%; writing runs 7% |

Each 100 MB/s that compaction reads costs 0.7 cores in all roles, and adds 0.3 ms to the write p50 and 1.9 ms to
its p99. That is a linear fit over 56 phases at 45,000 ops/s. Larger batches do not reach the target either: under
overload, at 110,000 ops/s, an operation still costs 71 us, of which the gateway takes 28.

### The host sets the tail

A write waits for the slowest of 11 nodes and then for 4 replicas, and each needs its vCPU to be scheduled
several times. So the latency follows the VM's steal time, which `bench/main-job` reports as `steal_cores`.

| Phases without a fault | Steal, cores | Write p50, ms | p99, ms |
|---|---|---|---|
| 90,000 ops/s | Under 0.1 | 8.7 to 9.4 | 24 to 44 |
| | 1.8 | 15.5 | 63 |
| | 2.7 | 19.1 | 747 |
| 55,000 ops/s | About 0.3 | 5.8, 6.5 | 11.5, 14.6 |
| | About 3 | 13.1, 13.1 | 33, 37 |

These runs differ by a few small commits, and the last was being profiled. Comparisons of latency need
alternating phases, or equal steal time.
