# Isolating NBD clients from each other

This replaces the design of [nbd-flow-control.md](nbd-flow-control.md).

## Problem

A gateway thread granted its 256 MiB of payload memory in arrival order, a whole request at a time. Eight requests
of 32 MiB took all of it. `ClientIsolationTest` showed each consequence in the simulator:

| Case | Before |
|---|---|
| Nine clients do not receive a 32 MiB reply | A 4 KiB write of another volume took 4.0 s |
| Nine 32 MiB writes wait for storage nodes | A read of another volume got no reply |
| Nine clients read 1 MiB every 20 s | Disconnected, because the timeout ignored progress |
| A client reconnects five times and resends 32 MiB during a stall | The gateway accepted all 160 MiB |
| 4,096 unfinished handshakes | The next greeting took 8.7 s |

## Options

Only the last was built. The others failed on paper.

| Option | Flaw |
|---|---|
| A fair queue for whole requests, with a small allowance | A request above the allowance still waits for memory that stalled clients hold. Only a timeout frees it, and a client that sends one byte each minute defeats any timeout that counts progress. |
| Slices, with one chunk of a structured reply for each | Simple replies and `DF` need another path, and the kernel's client uses simple replies. |
| Slices, always sent as they arrive | A simple reply states its result first. A read of lost data would close the connection, and QEMU would repeat it forever. |
| Slices of 1 MiB under a dynamic threshold; a reply is gathered if memory permits, and otherwise sent slice by slice | Chosen. The bound is the pool plus up to 2 MiB for each holder, not a constant. |

Once every request can run in one slice of memory, a holder waits only for its own operations. The queue disappears,
and the pool is one counter. The stall timeout is then unnecessary for progress: it only returns memory for deeper
pipelines, so it went from 5 s to 60 s. That also covers a slow reader whose progress TCP reports in large steps.

Writes are charged to the volume and reads to the connection. An allowance for each connection's writes would have
grown with each reconnection.

Slicing made one new case: a write that is displaced between two slices. `EPERM` promises that nothing changed. Closing
the connection would make QEMU reconnect, and the newest connection of a URI wins. So the reply is `EIO`, unless
[another client has displaced it](bugs/displaced-large-write.md).

## Block status

`qemu-img map` asks for one extent at a time, over the whole remaining volume, and each request looked up 8,192
entries. The server now queries 32 KiB, and four times as much each time until the extent ends. That is in the
protocol layer, so dirty bitmaps get it too.

## On real processes

One gateway thread, a tmpfs, and a busy machine; one run.

| | |
|---|---|
| `qemu-img map` and `convert` of 64 MiB of random blocks in 256 MiB | 1.2 s and 3.1 s. The fault report had 26-31 s and 58-69 s. |
| A handshake right after 6,000 silent connections | 0.2 s |
| 100 clients with two unread 32 MiB replies each, and 18 `nbdcopy` at 0.5 MiB/s, for 12 s | Longest 4 KiB write 16 ms; a 32 MiB read 0.11 s; no copy disconnected; peak RSS 208 MiB |

## Latency beside heavy neighbours

Fair memory ended the stalls, but a commit at depth 1 still took 73 ms beside 1 MiB reads, and 55 ms beside 4 KiB reads at
depth 128. It crosses the event loop, a socket and a disk several times, and waited for the neighbours' whole queue each
time. Priorities inside the processes cannot reorder a device's queue or a switch's, so `BulkScheduler` keeps those short.

Write p99 of 8 KiB commits at depth 1, and the throughput of the eight neighbours. Single runs of 2.5 s on a machine that
was also compiling, with the rewritten write path and the old read and storage paths. The p99 alone was 4.7 ms.

| Neighbours | No window | 2 MiB | 1 MiB |
|---|---|---|---|
| 1 MiB reads, depth 8 | 21.5 ms, 638 MiB/s; 103 ms and 1,301 MiB/s in an earlier run | 12.5 ms, 779 MiB/s | 8.5 ms, 428 MiB/s |
| 1 MiB writes, depth 8 | 23.9 ms, 936 MiB/s | 13.1 ms, 373 MiB/s | 7.8 ms, 191 MiB/s |
| 4 KiB reads, depth 128 | 111 ms, 54,700/s | 13.6 ms, 41,000/s | 11.8 ms, 29,800/s |

The price is more than half of a heavy writer's throughput, so the window applies only while a light client is active.
With 2 MiB, a second run had ratios of 5.2, 3.0 and 3.9 to the p99 alone, above the target of 3, so the window is 1.5 MiB.

| Attempt | What went wrong |
|---|---|
| Only large requests are bulk | Deep queues of small reads were the worst neighbour. |
| A window for each thread ("Limit bulk requests beside interactive clients") | The load activated more threads, each with a window: p99 19, 39 and 48 ms against 5.3 alone. A thread whose slice exceeds its share now pauses in proportion, which needs no wakeup between threads. |
| Every bulk request waits (the same commit) | With mixed sizes at 20,000 ops/s, the write p99 was 1,074 ms with the window and 193 without, in one run each. The likely cause is that a hot volume's reads queued behind its own 1 MiB writes. Now only connections that send mostly bulk requests wait. |
| A window without a timeout | Not built: one stalled volume would block all transfers, and a long round trip would set the bandwidth. With the timeout, about 300 MiB/s always start, so **a link or disk slower than that gets no protection**. |
| A window that follows the light clients' latency | Not built: their unloaded latency is unknown under a permanent load. It is the next thing to try on real networks. |

### With 1.5 MiB

Runs of 2.5 to 3 s with the rewritten read and storage paths. The machine was busier, and the p99 alone was 9.2 and 13.1 ms, so
these ratios are probably lower than those of an idle machine.

| Neighbours | p99 of the commits, ms | Ratio to alone |
|---|---|---|
| 1 MiB reads | 14.3, 34.6 | 1.6, 2.6 |
| 1 MiB writes | 19.1, 15.7 | 2.1, 1.2 |
| 4 KiB reads at depth 128 | 23.1, 21.2 | 2.5, 1.6 |
| 4 KiB writes at depth 128 | 12.1 | 1.3 |

Beside 1 MiB reads, the longest commit of three runs took 137 to 166 ms. The cause is unknown.

| Cost elsewhere: p99 in ms, alternating | No window | Window |
|---|---|---|
| Writes of the main job's mix at 50,000 ops/s | 68, 38, 52 | 63, 28 |
| Reads at 78% of their peak, Zipf 1.2 over 8 volumes | 58 | 302 |
| The same, once the window grew by the cost of the last 5 ms of small requests | 23, 30 | 164, 32 |

## Other loads

Mixed sizes in bursts, with scans, at 25,000 ops/s: 0.1.0 served 11,400 with a write p99 of 4.4 s, on a busier machine. Three runs
of this design served 20,800 to 25,300, with 0.17 to 1.2 s, and 52 to 125 ms for the 4 KiB writes of another volume. The target of
10 ms is missed. In one such run on a tmpfs an append took 0.5 ms on the node and 8.4 ms at the gateway, whose one active thread was the limit.

## Saturated disks

Small writes beside scans and a restore had a p99 of 0.7 s. A slice left the window after 5 ms, so at least 300 MiB/s of transfers
started. On a device with less to spare, their whole queue depth then waited in front of each append and commit.

`NeighboursTest` reproduces it: all simulated disks share one FIFO device. It has 8 scans at depth 4, a restore at depth 16, all of 1 MiB,
and 1,000 small writes a second. **These are simulated times, from single runs.** The change was not timed on a real disk. The builds after it also had the
[reverted pacing of the buffer](write-stalls.md#one-fair-queue-instead-of-a-rate-for-each-volume), which these small writes should not reach.

| Device | Before: small writes' p99, transfers | After |
|---|---|---|
| 400 MiB/s, 1 ms | 610 ms, 395 MiB/s | 33 ms, 365 MiB/s |
| The same with 8,000 small writes a second | | 44 ms, 332 MiB/s |
| 3,000 MiB/s, 20 ms | 114 ms, 406 MiB/s | 115 ms, 361 MiB/s |
| 100 MiB/s, 1 ms | 32 s, 8 MiB/s | [28 s, 10 MiB/s](bugs/read-amplification-in-overload.md) |

The first "before" had no idle time after the volumes were filled, so its small writers did not count as interactive for the first second.
With the same start, and two more seconds of warmup, the result after the change was 30 ms.

The timeout of large transfers now grows by twice the small writes' latency above a target. The target is a quarter above their latency
in the last probe, during which transfers leave the window only when they end. Nothing changes below 10 ms.

| Option | Outcome |
|---|---|
| A timeout that follows the latency itself, or a fixed target | Not built. On disks of 20 ms, transfers would get one window for each round trip, although bandwidth is free. |
| The same control for deep queues of small requests | Not built. A busy volume's queue gets deep whenever the latency rises, and it would then be served below its rate for good. |
| The lowest recent latency as the base | Not built. Under a permanent load, each period's minimum includes the previous period's target. |
| A probe of one round | The queue had not drained, so the base was too high: 279 ms. Rounds now repeat until the latency stops falling. |
| A window only beside interactive connections | At a high latency, the small writers get deep queues themselves, which switched the window off. With 8,000 writes a second, the p99 was 33 s, and 0.56 s once deep queues counted and hedges were charged by their length. |
