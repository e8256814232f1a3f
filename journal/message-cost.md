# The cost of one message, and a read at queue depth 1

## Problem

A 4 KiB read at queue depth 1 took 0.35 ms and 0.31 ms of server CPU, where the disk takes 0.04 to 0.05 ms.
The target of 0.2 ms **is still missed**. The guess was that system calls, timers and loop iterations could
be removed. They could, but they were cheap.

## Method

fio read 8 volumes of 256 MiB from 12 storage nodes of 512 MiB, on 16 vCPUs, for 1.5 to 3 s a job. Compilers
ran on the other 16, and one executable's median latency varied from 0.38 to 0.64 ms. So CPU time was
compared within a run: a half or a third of the storage nodes ran each variant, and the groups were then
exchanged. Equal groups still differ by up to about 3%.

## Profile

A read has five wakeups: the gateway, the node, the node after the disk's interrupt, the gateway, and the
client. The gateway ran 4 loop iterations, and the node 3. Shares of CPU time at 883ecb6:

| Part | Storage node | Gateway |
|---|---|---|
| Waking the receiver | 12% | 22% |
| Waiting for the socket's lock, which the sender holds meanwhile | 5% | 11% |
| The rest of TCP, sending and receiving | 14% | 23% |
| Submitting to the disk, half of it one VM exit | 19% | |
| Sleeping, and other kernel code | 8% | 10% |
| Allocator | 10% | 6% |
| OpenSSL's record layer; the cipher | 7%; 2% | 6%; 1% |
| Event loop, RPC and protobuf | 12% | 8% |
| Timers and clock reads | 3% | 1% |
| The role's code, copies and checksums | 8% | 13% |

No user-mode function has more than 2%. A whole RPC with TLS takes 2.3 us in a busy loop
([network-io.md](network-io.md)), and a node's user-mode code takes 70 us here. The likely cause is
caches that are cold after each sleep, but the VM has no hardware counters to confirm it.

## Limit

A C program with the same processes and messages, blocking calls, and no TLS or lookups took
**0.35, 0.35 and 0.28 ms** in the runs in which Caldera took 0.46, 0.55 and 0.42. On this VM, a design that
sleeps between messages cannot reach 0.2 ms.

## Attempts

The change in a storage node's CPU time for each read, with one figure for each job:

| Attempt | Depth 1, % | 8 x depth 32, % | Verdict |
|---|---|---|---|
| One allocation for a small `Buffer` | -3.2 | -1.6 | Kept: 3f31774 |
| The same, and jemalloc trims its thread cache every 4 MiB, not 64 KiB | -4.1, -4.6 | -1.1, -1.3 | Kept: 3f31774 |
| Large buffers from the thread cache | -2.3, -5.7 | -2.2, -3.7 | Kept: aa34f9b |
| `sendmsg()` in place of a send through the ring | -0.3, -2.8, -4.5, -3.6 | -0.9, -1.4 | Kept: 2b08776. Both roles run 2 iterations. No gain for appends. |
| One reused read-ahead buffer, after aa34f9b | -1.6, -0.7, +0.4 | +0.5, -1.5, +1.1 | No gain |
| A timer that stays armed, in place of a timeout on each wait | +1.7, -0.5, +2.4, +2.2 | -0.7, +0.2 | No gain |
| A registered ring descriptor | +0.2, +2.1, +1.0, 0 | -1.5, +1.1 | No gain |
| OpenSSL keeps its record buffers | -1.0, -2.3, -2.9, -1.0 | -3.1, +1.4 | Not worth 33 KiB for each connection |
| Reno in place of BBR | +0.1 | -0.5 | No gain |
| Huge pages for the code | +22 | +4.5 | Worse |
| Huge pages for the heap | -3.0 | -2.4 | They [raise the write p99](roofline.md#attempts) |
| ThinLTO | -2.0, -4.2 | -1.4, +0.3 | Not worth a link of 112 s on the loaded machine |
| Functions ordered by a profile, on top of ThinLTO | +0.5, +1.9 | -1.3, -0.3 | No gain |
| **d9a62c9, with all that was kept, against 883ecb6** | **-4.4, -5.5** | **-1.9, -3.6** | Less than the sum of the parts |

In three alternating runs of `bench/compare`, the median latency was 0.38, 0.49 and 0.48 ms before, and
0.54, 0.40 and 0.34 ms after: no gain beyond the noise.

**The allocator** fell from 10% of a node to 5%. The earlier option `tcache_max` had not applied to
Buffers, because `aligned_alloc()` bypasses the thread cache from 16 KiB. `cache_oblivious:false` would
align every large block, but Debian's jemalloc rejects that option.

**Busy polling** before each sleep removes wakeups. Against 0.46 and 0.55 ms at 0.35 and 0.40 ms of CPU,
polling for 70 us gave 0.38 ms at 0.52 ms of CPU, and for 250 us 0.39 ms at 0.89 ms. At 8 x depth 32, a node's
CPU time for each read rose from 55 us to 73 and 106 us, with equal throughput. Rejected.

The rejected attempts were switches of a few lines, and were not committed. 8713acf wakes a loop after
releasing the mutex that the loop needs next; it was not measured by itself.

## Not built, because the profile bounds the gain

| Idea | Most that it could save |
|---|---|
| Multishot receive | 1% of a saturated gateway thread, which is the part of `recvmsg()` outside TCP. No call is made only to see `EAGAIN`. |
| Lazy RPC deadlines and a cached clock | 3% |
| Fewer copies through TLS | All user-mode copies are 2% for 4 KiB reads, 4 to 5% for 70% writes, and 7 to 10% for 1 MiB reads. |
| A TLS record layer of our own | 3 to 9%, for replacing reviewed security code. It was [measured later](tls-records.md). |
