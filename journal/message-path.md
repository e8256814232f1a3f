# The path of a message

## Problem

Every message between nodes paid for coroutine frames, a protobuf body, a new 64 KiB receive buffer, two hash
lookups, several clock reads and three timers. [message-cost.md](message-cost.md) had found each of them too
cheap to remove by itself. But no role could run a batch to completion over flat arrays while this layer made each
call a coroutine. A bulk transfer also had the same priority in the event loop as an append.

## Design

| Part | Before | Now |
|---|---|---|
| Input | A buffer for each receive, then a copy to the reader | Parsed in place from a 128 KiB buffer of the thread's LIFO pool. A receiver may name the buffer for a payload. |
| Output | A `Buffer` for each frame. All connections were encrypted, and then all were sent. | Appended to a pooled buffer. Each connection is encrypted and sent in turn, so all use the same ciphertext buffer. |
| Call | Two coroutine frames, a hash table entry and a timer | An object in the caller's state. The request identifier holds its slot index. |
| Handler | Three coroutine frames and a tree lookup | A function from an array, and a `Responder` |
| Timeouts | Timer operations for each call | `LazyTimer`s of the connection, on the iteration's cached time |
| Large transfers | Their own connection, except those of clients | Clients' transfers have a lane too. Both are background work in the loop: one step of up to 512 KiB, or as much time as the foreground took |

`get_time()` still reads the clock, and the cached time has its own name. The reverse would be unsafe: a shard
that recorded a lease at the start of its iteration could date it before the request was sent.

The readers of RPC connections remain coroutines. They live as long as the connection, and their awaiter allocates
nothing. Coroutine frames got no pool, because the data path no longer creates them for each request.

## Results

`rpc_benchmark` uses the protobuf layer through TLS, on warm caches. Microseconds of CPU time for each call, in three
alternating runs on one CPU of a busy machine:

| Payload, queue depth | Before | After |
|---|---|---|
| 100 B, 1 | 34.7, 33.2, 31.0 | 32.6, 31.3, 30.7 |
| 100 B, 32 | 3.0, 2.6, 2.2 | 2.2, 1.9, 2.0 |
| 4 KiB, 32 | 6.3, 5.8, 4.9 | 5.1, 4.1, 4.8 |
| 128 KiB, 16 | 147, 93, 127 | 121, 109, 152 |
| 4 MiB, 4 | 6,444, 4,063, 5,948 | 5,100, 5,126, 5,254 |

So the layer gains little by itself. Its purpose is what the roles can build on it.

The lane for clients' large transfers showed no clear gain on loopback, in one pair of 2 s runs of `bench/workloads`.
The p99 of commits went from 30.7 to 28.6 ms beside large reads, and from 12.8 to 10.9 ms beside large writes. The
neighbours went from 1,001 to 1,013 and from 468 to 448 MiB/s. It stays because a slower link makes the
wait behind a fragment longer; that was not measured.

A profile of the main job at 50,000 ops/s, after the write path, storage node and commit were rewritten, and before the
read path was. It had 88 us and 0.58 messages for each operation, on cores that were also compiling:

| Part | Share |
|---|---|
| Kernel: send, including the wakeup of the receiver (4.9%) | 17.9% |
| Kernel: receive | 7.8% |
| Kernel: waiting and context switches | 6.6% |
| Event loop, streams and RPC | 8.5% |
| OpenSSL's record layer | 5.0% |
| The cipher | 3.4% |
| Copies around OpenSSL | About 2% |

Many functions of the loop and of OpenSSL have the same 0.15%, however little they do. The likely cause is one
TLB miss for each page of code after each sleep. What remains therefore follows the number of wakeups and messages.

`perf record -p` misleads here. It showed 11% in context switches, where sampling whole CPUs showed under 5%.

## TLS libraries

Microseconds to encrypt and decrypt one message with AES-128-GCM, without sockets, after evicting the L1 and L2
caches. Each figure is the median of three runs on a 32-vCPU AMD EPYC VM that was also compiling.

| Library | 100 B | 56 KiB | 256 KiB |
|---|---|---|---|
| The cipher alone, from `libipsec-mb` | 0.5 | 7.7 | 31 |
| **OpenSSL 3.0 with [that cipher](tls-cipher.md)** | 4.3 | 19 | 70 |
| The same, keeping its record buffers | 2.8 | 17 | 65 |
| OpenSSL 3.0 | 4.8 | 40 | 171 |
| BoringSSL, from Debian's Android packages | 2.8 | 36 | 157 |
| GnuTLS 3.7 | 2.9 | 39 | 166 |
| wolfSSL 5.5 (the better of two runs, on busy cores) | 9.2 | 907 | 7,984 |

The guess was that a library with fewer copies would win. The cipher matters more, so OpenSSL stays. **The aim of one
copy on each side is missed:** OpenSSL copies a record into its own buffer and out of it, on both sides. Avoiding that needs
a record layer of our own, or a cipher provider that writes elsewhere than OpenSSL has asked. Keeping the
record buffers would cost 33 KiB for each of a leader's thousands of connections.

## Event loop

Every 2.5 ms, a client sends 56 KiB to each of 11 processes, which reply with 64 bytes. Microseconds of CPU time
for each round, as the median (range) of seven alternating runs:

| Variant | Client | All servers |
|---|---|---|
| **Multishot poll, `recv()` and `send()`** | 362 (240-533) | 545 (359-907) |
| The same, waiting for all 11 completions | 326 (247-468) | 516 (395-671) |
| The same, without a timeout on the wait | 373 (264-461) | 502 (418-720) |
| `epoll` | 355 (294-411) | 519 (458-597) |
| Multishot receive with provided buffers | 447 (289-513) | 664 (419-771) |
| Sends through the ring | 384 (284-444) | 660 (439-706) |
| Both, with registered descriptors | 379 (318-420) | 690 (669-807) |
| Reno in place of BBR | 404 (287-441) | 668 (381-753) |
| `SCHED_BATCH` | 404 (340-497) | 616 (468-820) |

No variant gains more than the noise. The cost is in TCP, the copies and the wakeups, not in entering the kernel.
`SCHED_BATCH` also raised the median latency from 0.6 to 8 ms. So the loop is unchanged, except that a role can
make one wait last for several completions (`coalesce_next_wakeup`). The loop does not do that by itself, because
it cannot tell the 11 replies of a lone write from heavy load.

A gateway can tell: after a batch of 16 volumes and 48 blocks, its thread wakes once in 150 us, or for 32 events. That
adds up to 150 us to each wait. **No gain has been measured.** On contended cores, one thread at 30,000 ops/s slept only
about 70 times a second either way, and took 32.1 us for each operation without it and 32.8 with it. It can matter only
where a thread has a free core.

Both programs are in the commit "Compare TLS libraries and event loop designs".
