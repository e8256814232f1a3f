# Network I/O: receive path, allocator and TLS

## Problem

The main job sends about 2 GB/s and 100,000 messages/s through TLS, so CPU time per message and per
byte limits it.

## Method

`cmake --build --preset release --target rpc_benchmark` builds a benchmark with one client thread and
one server thread on loopback. A call has a payload and an empty response. Figures are microseconds
of CPU per call, both sides together: the median (range) of three alternating 0.4 s runs. The machine
was a 32-vCPU AMD EPYC VM that was also compiling, at a load average of 11 to 16, so differences below
about 25% are noise. Unpinned runs varied threefold; these ran with `taskset` on one CPU.

| Payload, queue depth | glibc | glibc, free lists | **jemalloc** | jemalloc, free lists | jemalloc, multishot receive |
|---|---|---|---|---|---|
| plain 100 B, 1 | 23 (21-23) | 23 (21-24) | 25 (22-26) | 24 (22-24) | 23 (21-23) |
| plain 100 B, 32 | 2.3 (2.1-2.4) | 2.3 (2.0-2.3) | 2.0 (1.7-2.1) | 2.0 (1.6-2.1) | 2.0 (1.6-2.0) |
| plain 4 KiB, 32 | 3.8 (3.6-4.0) | 3.3 (2.7-3.4) | 3.1 (2.7-3.3) | 3.1 (2.9-3.2) | 3.3 (3.2-3.4) |
| plain 128 KiB, 16 | 155 (143-158) | 52 (49-58) | 51 (45-53) | 63 (55-85) | 59 (54-61) |
| plain 4 MiB, 4 | 5509 (4670-6462) | 2392 (2003-2599) | 3191 (2562-3297) | 2522 (2461-2830) | 3568 (3035-3776) |
| TLS 100 B, 1 | 30 (29-32) | 30 (29-30) | 31 (30-32) | 29 (27-30) | 27 (25-28) |
| TLS 100 B, 32 | 2.9 (2.2-3.1) | 2.7 (2.2-2.8) | 2.3 (1.9-2.5) | 2.5 (2.2-2.5) | 2.4 (2.3-2.5) |
| TLS 4 KiB, 32 | 7.9 (6.0-8.3) | 7.9 (5.6-8.3) | 5.7 (5.7-7.9) | 7.8 (6.1-7.9) | 8.0 (6.0-8.0) |
| TLS 128 KiB, 16 | 193 (141-222) | 200 (150-210) | 191 (148-211) | 210 (147-217) | 183 (161-184) |
| TLS 4 MiB, 4 | 10286 (7723-10435) | 6848 (4876-7030) | 6712 (4998-7412) | 6835 (5057-6985) | 6517 (5697-7077) |

## Allocator: jemalloc

glibc returns large blocks to the kernel, and took 33 page faults for each plain 128 KiB call and over
1,000 for each 4 MiB call. jemalloc took none at 128 KiB, and up to 150 at 4 MiB, where the runs are
short enough for heap growth to count. Thread-local power-of-two free lists in `Buffer::allocate`
also remove the faults, but add nothing outside the noise on top of jemalloc, and would need their
own bound and decay. `oversize_threshold:0` extends the reuse to blocks of 8 MiB and more; its gain
was not measured.

## Receive path: multishot poll and `recvmsg`

The guess was that a multishot receive with provided buffers would win on small messages, because it
saves a system call. It gained about 10% at queue depth 1, which is within the noise, and nothing
elsewhere. It also copies every byte once more, and needs extra code so that one slow reader cannot
hold all buffers. The prototype is the commit "Try multishot receive with provided buffers". The
comparison has one connection; with hundreds of ready sockets per iteration the result may differ.

With poll, unread input stays in the kernel, and one `recvmsg` fills the reader's destination and then
a 64 KiB read-ahead buffer that is freed once it is drained.

## Wakeups cost more than messages

A 100-byte call at queue depth 1 costs 21 to 25 us with both threads on one CPU, and 80 us or more
when each thread sleeps on its own vCPU. At queue depth 32 the same call costs 2 to 6 us. On this VM,
fewer and larger batches gain more than any change inside the RPC layer can.

## TLS

OpenSSL sees the transport through a custom BIO. The writes of one loop iteration are gathered into
full 16 KiB records, and encryption stays at most 512 KiB ahead of the socket. OpenSSL's own
read-ahead is off, because the transport already reads ahead; it was not measured.

The cipher is the limit. `openssl speed` gave 2.3 to 3.9 GB/s for AES-128-GCM on 16 KiB records. That
is 67 to 113 us to encrypt and decrypt 128 KiB, and TLS adds 70 to 140 us to such a call. OpenSSL 3.0
does not use the VAES instructions. Debian's `libipsec-mb-dev` 1.3 does, has a static archive, and
encrypted the same records at 12.8 to 19.6 GB/s in alternating runs. At 2 GB/s, that would cut the
cipher from 1.0-1.7 cores to 0.2-0.3. It needs an OpenSSL provider for the one cipher:
[tls-cipher.md](tls-cipher.md). This kernel has no kernel TLS.

One mistake: `SSL_want_read()` looked like a cheap replacement for `SSL_get_error()`, but it is also
true after a fatal handshake error, so a plaintext client made the loop spin until a timeout. The
stream now records whether its BIO ran out of input.

## Idle cost

| Item | Measured |
|---|---|
| RSS of a process with one loop, a TLS server and one client | 9.7 MiB |
| RSS per idle plain connection end, over 16,000 | 0.8 KiB |
| RSS per idle TLS RPC connection end, over 2,000 | 27 KiB |
| Connect, TLS handshake and first call, both sides on one thread | 6.2 ms |
| Event loops of an unprivileged user with 8 MiB of locked memory | 2,000, the most tried |
