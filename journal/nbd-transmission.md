# The cost of an NBD request

## Problem

Receiving a request and waking up for it cost 0.1.0 10.4 us of 113. Each request had several coroutine frames, two
semaphore permits and two clock reads before it reached a volume, and the device interface returned a `Task`, so no
layer below could avoid a frame either.

## Decision

A device gets an `Operation`, a movable handle of 24 bytes to a pooled request, and ends it inline or later. The handle
carries the memory usage and the statistics, so the write and read paths store nothing else of NBD. It may outlive its
connection, which is what counts the writes of closed connections.

| Option | Outcome |
|---|---|
| Pass `Request&`, with space for the device's state | The server would know that state's size, and a large request has several slices in flight. Not built. |
| A parser of callbacks, with explicit states | `wait_readable()` allocates nothing, so one coroutine for each connection costs the same indirect jump, and reads from top to bottom. Not built. |
| Delay a flush's reply until the connection's next reply | Estimated at 1,500 sends a second at 30,000 ops/s, or 1% of the servers' CPU. A guest with concurrent writers would wait up to a batch longer for each `fsync`. Not built. |

## Result

A profile of one gateway thread under the main job's mix at 30,000 ops/s, on a tmpfs and a busy machine: the functions of
`nbd/` take 3.9% of the gateway's 32 us. The `send` and `recv` calls, of NBD and RPC together, take 47%. The gain of
this change alone was not measured, because the write path changed at the same time.

`bench/workloads protocol-overhead` reads unwritten blocks. One run of 2 s for each row, on a busy machine:

| | Directly | Through the relay |
|---|---|---|
| 8 volumes, 200,000 reads/s offered by `caldera bench` | 199,744 served, p50 0.35 ms, 7.8 us of server CPU each | |
| One volume, depth 1 | 30,800 reads/s | 13,200: 43 us more for each |
| One volume, depth 16 | 269,000 | 100,000 |

So the load generator sustains 200,000 reads a second with its four threads; that rate was not tried with writes. The
relay adds 2% to a write of 2 ms, so its coroutines stay.
