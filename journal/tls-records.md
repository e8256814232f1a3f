# TLS records between nodes stay with OpenSSL

## Problem

A profile of the main job at 50,000 ops/s gave a storage node 95 us for each wakeup. OpenSSL's two libraries took
9% of that without the cipher, and the copies and allocations around them 5%. A metadata node had the same shares.
OpenSSL copies a record into its own buffer and out of it, on both sides, and calls dozens of functions for it.
In a busy loop that is cheap. After a sleep, each of them costs about 0.4 us, even one of three instructions.

## Options

| Option | Verdict |
|---|---|
| Keep OpenSSL's record buffers | 1 to 3%, for 33 KiB on each connection: [message-cost.md](message-cost.md) |
| Another library | None was faster: [message-path.md](message-path.md) |
| Kernel TLS | The test kernel lacks it. |
| Our own records for every connection | It would parse the input of unauthenticated NBD and HTTPS clients, and need all ciphers and TLS 1.2. |
| Our own records for authenticated nodes | Built in 0d4a753b, measured, and removed. |

Earlier entries put its gain at 3 to 9%, an estimate that omitted the copies and the allocator. In 0d4a753b, OpenSSL did
the handshake, and its key log callback supplied the secrets. A record was encrypted from the caller's buffers into the socket's
output, and decrypted from the socket's input into the reader's destination. It interoperated with OpenSSL and with 0.3.0.

## Result

The main job at a quarter of its size, for 8 s, on 10 cores of a shared machine. Six storage nodes ran each variant,
and the groups were then exchanged. The figures include a change to `Stream`, which no longer moves the rest of a record
after each frame header. That change stays, and was not measured by itself.

| CPU time, us | OpenSSL's records | Ours |
|---|---|---|
| Storage node, for each loop iteration, first run (range of five or six nodes with equal load) | 101-104 | 88-91 |
| The same, second run | 100-103 | 84-88 |
| Metadata, for each operation (one run each) | 18.7 | 17.4 |
| Gateway, for each operation (one run each) | 31.3 | 29.6 |

## Decision

It saved 13 to 15% of a storage node and about 6 of 85 us in all. But it was 300 lines of unreviewed security code that OpenSSL's
updates would not reach, and the project requires maintained libraries for cryptography. It was removed, with
[our own cipher](tls-cipher.md#cpus-without-avx-512).
