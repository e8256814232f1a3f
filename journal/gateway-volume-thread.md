# One thread owns a gateway's volumes, and helpers own nothing

This replaces the independent threads of [gateway-write-path.md](gateway-write-path.md).

## Problem

Each volume thread sent its own batches and commits, and each batch costs 11 durable writes and a commit, whatever its size.
At 50,000 ops/s the main job needed two or three threads, and so up to twice the batches. The balancer that limited their
number migrated volumes, with stalls of up to 450 ms, and one volume could use only one thread.

## Options

| Option | Why or why not |
|---|---|
| Threads that own volumes and fill a shared batch | It scales furthest. But each busy thread pays its own wakeups and read confirmations, segments and versions cross threads, and fixed volumes leave one thread saturated. It was the [first design](gateway-threads.md). Not built again. |
| One volume thread, and I/O threads that own the sockets | Every request would cross threads four times, also at queue depth 1, or sockets would migrate. Not built. |
| One volume thread, and a journal thread with its own connections | Reads could no longer leave with an append. Not built. |
| One volume thread, whose sends run on io_uring's kernel workers (`IOSQE_ASYNC`) | Built, in 60 lines. The peak rose from 62,000 to 71,000 ops/s. It cannot encrypt, and wakes a worker for each send. |
| One volume thread, and a pool that encrypts and sends while it is saturated (chosen) | A job borrows a socket for one send. Nothing migrates, so the choice is made for each send, and a quiet gateway pays nothing. |

The volume thread offloads while it spends over 75% of its wall time outside its poll, which also counts waits for a core.
The first 40 KiB or so of a loop iteration stay inline, because they cost less than a wakeup. Large reads run on the
background threads, as large writes already did.

## Measurements

All are phases of 2 s of the main job's mix at a quarter of its size, without snapshots, on 10 cores of a 32-vCPU VM whose
other cores ran compilers. A lone write took 2.5 to 3 ms there, and the same binary varied by 20%. Only the counts are
reliable. Each cell has two runs; "before" is 1fcdb901.

| | Before | After |
|---|---|---|
| Batches a second at 5,000; 25,000; 50,000 ops/s | 557, 556; 464, 401; 533, 375 | 368, 359; 337, 317; 252, 171 |
| Messages for each operation, at those rates | 7.4, 7.4; 1.54, 1.62; 0.82, 0.74 | 5.6, 5.4; 1.13, 1.06; 0.55, 0.45 |
| Server us for each operation, at those rates | 693, 625; 170, 156; 104, 84 | 566, 559; 138, 132; 76, 72 |
| The gateway's part at 50,000 | 40, 33 | 31, 31 |
| Write p50 / p99 at 50,000, ms | 20 / 174, 19 / 101 | 15 / 28, 24 / 62 |
| The mix at depth 64, ops/s | 85,900, 80,900 | **72,900, 67,200** |
| 4 KiB reads, 8 x QD32, ops/s | 103,200, 79,900 | 84,900, 86,300 |
| 1 MiB reads, MiB/s | 1,395, 1,355 | 1,676, 1,485 |
| 1 MiB writes, MiB/s, one run | 1,038 | 1,079 |

| Change by itself, one run each | Without | With |
|---|---|---|
| Large reads on background threads, with the senders, MiB/s | 706 | 1,676 |
| Batches of up to 1,024 blocks, not 256: peak ops/s. 512 was kept, for the latency of small writers. | 71,000 | 80,300 |
| Encryption on the senders too: peak ops/s | 80,300 | 89,300 |
| Offloaded sends at 50,000 ops/s: the gateway's us for each operation; the volume thread's share of a core | 23; 96% | 28; 87% |
| Coding of large batches on the senders ([unfinished](unfinished-changes.md)), two runs: peak ops/s; write p50 at 70,000 ops/s, ms | 81,200, 82,600; 24, 22 | 82,600, 86,000; 18, 16 |

## What is missing

The targets of 150,000 ops/s at the peak and of 19 us in the gateway were not reached on that machine. The volume thread needs 8
to 12 us for each operation at the peak, and it is the limit. Its profile is flat: `recv` takes a tenth, the copy of payloads 5%,
the block cache 6%, the map lookups 4%, and the tail 8%. The next steps are to receive and decrypt on the pool, which NBD over
TLS needs most, and to move the read path off that thread.

## Wrong guesses

- System calls looked like half of the thread, so that offloading them would double its capacity. At the peak they are batched,
  and the sends alone gained 14%.
- A threshold of 60% offloaded at 25,000 ops/s, for 7 to 13 us more and no lower latency. Wakeups alone make the thread 50% to 60%
  busy at 5,000 ops/s.
- Only reads of 192 KiB from one chunk were offloaded at first. On a fragmented volume the thread then stayed saturated, at
  1,126 MiB/s. A job now fetches a whole read, and reaches 1,540.
