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

## A guest that stopped after a live migration

In one CI run, the destination of a migration committed nothing for 300 s. Three storage nodes were
down and its connection was forwarded, so a stalled request was the first suspect. The test had
recorded nothing about the guest.

The control was the same guest on a local raw file, without Caldera, migrated in a loop on
overloaded cores. Each destination started paused (`-S`), and `pmemsave` of both sides was compared
before `cont`.

| Disk | Guest memory | Migrations | Memory differs | Guest crashes or hangs |
|---|---|---|---|---|
| Local file | 192 MiB | 252 | 11 | 10 |
| Local file at 150 IOPS | 192 MiB | 122 | 6 | 4 |
| Local file | 192 MiB - 8 KiB | 223 | 0 | 0 |
| Local file at 150 IOPS | 192 MiB - 8 KiB | 72 | 0 | 0 |
| Caldera with the test's faults | 192 MiB | 34 | 0 | 0 |
| Caldera with the test's faults | 192 MiB - 8 KiB | 33 | 0 | 0 |

Every guest that failed had stale pages. Two had the symptom of the CI run: QEMU kept running, and the
console had neither a commit nor the word "error". In one, the kernel had found a corrupt list, and the
virtqueue was empty. The CI run itself left no evidence, so its cause is inferred from this match.

QEMU 7.2 has two ways to collect the dirty bitmap. For a memory block that is a multiple of 64 pages,
it clears whole words and does not reset the TLB of TCG, so later stores through a cached entry are
not logged. The other way, page by page, resets it. Nicholas Piggin's QEMU patch of February 2024 adds
the missing reset. KVM does not use that TLB.

The test's guest now has 8 KiB less memory, which selects the second way. Pausing the guest before
the migration would also avoid the defect, but would end the disk's load during the handover. No
timeout, fault or check has changed. A failed wait now prints the guest's console, registers, block
statistics and virtqueues.
