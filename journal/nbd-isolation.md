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
the connection would make QEMU reconnect, and the newest connection of a URI wins. So the reply is `EIO`.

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
