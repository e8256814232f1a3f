# Bounding the memory of NBD connections

## Problem

A gateway thread serves thousands of connections, and each may send 32 MiB requests. A limit for
each connection does not bound their sum, so the thread has a shared budget. But a client can then
hold that budget indefinitely: it sends a write's header without the payload, or requests reads and
never receives the replies.

## Options

| Option | Outcome |
|---|---|
| Return the budget when the reply is queued | No starvation by readers, but unsent replies are bounded only for each connection. Not built. |
| Disconnect every client that stalls for 5 s | A paused VM loses its connection, and QEMU does not reconnect by default. Not built. |
| Disconnect a stalled client only while another request waits for the budget | Chosen. A paused VM is harmless until the budget is exhausted. |

The weakness: the budget is granted in order, so many stalled clients delay the others by one
timeout for each budget's worth of their requests.

## Cost

Measured on one core with a stream and a device that do nothing, 70% writes and 30% reads of 4 KiB,
glibc's allocator, and other jobs on the machine. The figure includes the copy of a write's payload.
Memory is the heap use of a connection that has served requests and is idle, without its stream.

| Reply headers are sliced from | Time for a request, three runs | Idle connection |
|---|---|---|
| 512 bytes | 301, 299, 305 ns | 4,063 bytes |
| 256 bytes (chosen) | 302, 297, 330 ns | 3,858 bytes |

The idle figure was higher than expected, since the objects are small. The remainder is the frames
of the connection's suspended coroutines.
