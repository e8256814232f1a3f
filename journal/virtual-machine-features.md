# Failover, differences and limits

The options on this page were reasoned, not measured.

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
