# Failover, differences and limits

Options without numbers were reasoned, not measured.

## Who serves the attachment of a gateway group

An open revokes the current hold, which suits a restarted gateway. Two live members would revoke
each other's holds without end. So the shard's leader refuses an open while another member's lease
runs, and names that member. The check is outside the log: leases exist only in the leader's memory,
and a wrong answer costs a reconnect, because the open itself still fences.

That check alone failed a test: of three simultaneous connections to three members, all passed it, and
one was refused. The command now revokes only the session that the leader has named as expired.

A member forwards a connection by replaying its negotiation to the holder and copying bytes. Serving
it through an NBD client would have needed every extension twice. With plain bytes, the holder alone
orders old and new connections.

A replaced holder must not answer EPERM, which QEMU passes to the guest. It closes the connection.

## What changed between two snapshots

| Option | Why or why not |
|---|---|
| Entries with a version above the base's | Needs both snapshots in one map, which a rollback ends. Compaction drops zero entries. |
| Entries with different locations | Compaction may move a block between the two lookups. |
| Compare both lookups by map and version (chosen) | Compaction never raises a version past a retained one, so the result is exact. It scans both maps, however small the change. |

## Where a limit waits

Waiting in the volume would hold a request's payload, and four throttled connections could fill a
thread's 256 MiB request budget. The connection therefore waits after it has read a header, before it
takes any memory. An unlimited volume pays one virtual call and one test for each request.

New limits reach the gateway by revoking its hold. Listing them in every lease renewal would avoid
the reopen, but would cost each renewal time for a rare event.

## Moving one volume

A move revokes the hold and reserves the next one for the destination. Without the reservation, the
old holder opens the volume again at once. A reservation that expires at a fixed time after the
command would be lost on an idle guest, which reconnects only at its next request. So the leader
starts the timer when it first redirects a client.

Seed 138 of the simulation, as first run with groups, found an older race: a member decided to
serve a connection, lost the volume before the handshake ended, and refused the export. It now closes
the connection.

## A boot storm

The block cache was keyed so that clones could share it, and was assumed to work. With 1,000 clones
that each read the same 8 MiB in 256 KiB requests, the storage nodes sent 18,370 MiB, more than the
8,000 MiB that the clients read: reads above 128 KiB bypassed the cache, and nothing merged
concurrent misses. Caching inherited reads of up to 1 MiB, and letting a miss wait for a read of the
same block, gave 37 MiB. The two changes were not measured separately.

## A fragmented image

2 GiB in 524,288 extents of a 1 TiB image, on a busy machine and a tmpfs:

| | Before | After | Change |
|---|---|---|---|
| Import | Interrupted after 7 minutes | 15 s | It read 8 MiB at each extent, and so the whole TiB. It now stops at the next hole, and uses the window below. |
| Export | 23 s | 12 s | The window was 8 transfers of any size. It is now 256 transfers or 64 MiB. |
