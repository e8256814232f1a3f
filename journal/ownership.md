# An explicit owner instead of writer arbitration

## Problem

Release 0.3.0 gave a volume to the client that wrote last, and guessed from the age of its first write whether that write
was stale ([writer-identity.md](writer-identity.md), [bugs/delayed-first-write.md](bugs/delayed-first-write.md)). That took
about 1,900 lines, and caused 14 of the 36 known issues with data or guests. A duplicate start of a VM, or a journal replay
by `mount -o ro` on another host, fenced the running guest for good.

## Options

| Option | Verdict |
|---|---|
| Refuse a second client's write at once | Fails migrations: under libvirt 9.0, the source sent `DISC` 137 to 535 ms after its last flush, and the destination already runs then. |
| libvirt's hooks mark the switchover | The destination's run before it, and the source's 1 to 2 s after `DISC`. |
| A lock that live clients trade, as in Ceph 16's RBD | Both copies of a guest write. |
| vhost-user-blk | A ring stops alike for a pause, a reset and a migration. A restarted back end replayed 8 stale writes. |
| A lease with a timeout | A clock would decide who writes, and a partition would fence a running guest. |
| **The second write waits for the owner's close, and the owner's next write fences it** | Chosen. [docs/nbd.md](../docs/nbd.md#writers) has the rule. |

The costs: a dead host and a migration with bare QEMU need `volume handover`, and a first write and a close each take a Raft round.

## Design

- The map's epoch is the generation that commits are checked against, so the commit path is unchanged. The holder of the lease makes
  the transitions that requests cause. A handover or a revocation ends the lease.
- Waiters are durable. Otherwise a gateway restart would forget that the owner's next write must fence one.
- A relay's guest is a separate instance of its client, because a duplicate start uses the same settings.
- A direct owner that crashes sends no `DISC`. Only a client that attaches afterwards may take over. One that was already connected
  may be a migration's destination, whose source has only lost its connection.

## The write of a dead client

The first version weakened P2. A direct destination sends a write and loses power, the source is resumed, writes the block and closes,
and the delayed write then acquires the free lock.

| Option | Verdict |
|---|---|
| At an acquisition, close the connections of earlier clients that have not written | The first version. It misses the destination, which is the later client. |
| Close every connection that is older than another one's write | Correct, and one mechanism. But each direct migration would need `reconnect-delay`, which libvirt 9.0 cannot set, and 0.3.0 did not need it at a single gateway. |
| Do so only if the blocks overlap | A migration would fail at random. |
| **Prove that the connection was open after the last write of any other** | Chosen |

The gateway counts writes, and each connection keeps the count of its handshake, its last write or the start of its last proof. A write
applies only if that count is current. Every write before it was then issued while its connection was open, so none is a later one.
The proof is the TCP acknowledgement of the reply's first byte. In a group, a load balancer or a member would acknowledge for a dead
client, so the proof is a reconnection. Unlike in 0.3.0, no age is involved. A waiter is recorded without a proof, since it harms nobody.

A wrong guess exempted relays, because they send data only after `ACQUIRE`. Spin found the counterexample: an owner's write is delayed
across a handover to another client and one back. A dead host's `ACQUIRE` could also take the lock. The check costs a migration one delayed
TCP acknowledgement, or one reconnection in a group.

## What no server can decide

**A live client's delayed first write.** The destination issues a write that no gateway receives, the source is resumed, writes and closes,
and the write arrives. In a correct migration, the source writes and closes, and the destination then issues the same write. The cluster
receives the same bytes in the same order, and NBD requests have no timestamp. The second history must succeed, so the first does.
The result is still linearizable, because the write was in flight throughout. If the source writes after its arrival, the destination is fenced.
Release 0.3.0 refused such a write of a relay by its age, which also refused valid migrations.

A relay knows no more. If it is cut off from the gateways at the switchover, it holds a first write in both histories, and learns afterwards only that the source has
written since its last contact, which is true in both. Waiting for a handover in that case would hang each migration that overlaps a failover or a relay's restart,
which `test_destination_writes_once_the_source_has_closed` requires to work. If both of its processes are dead, it does not even receive the write until QEMU resends it.
Registering the guest at its open does not help either: it is open in both histories.

A second attempt accepted such hangs, to see whether they would buy safety behind relays. `tests/model/ownership_first_write.pml` checks each rule for both properties:

| The first write needs a handover | A later write is replaced | A valid migration hangs |
|---|---|---|
| Never, as in the product | Yes | No |
| If it was pending while its relay had no connection | Yes | Yes, after one lost connection |
| Unless the relay confirmed that it had no write before the source's last write was acknowledged, which costs each write a round trip during a migration | Yes | Yes, after one lost connection |
| Always | No | Yes, each one |

Both middle rules fail if the write is still in QEMU, which is paused or has 16 requests in flight, while the source writes. The relay and the gateway then
receive exactly the inputs of a migration without a fault. So only the last rule is safe, and it would stop every libvirt migration until an operator acts.

**A direct client's resend with `--shared`.** It has the bytes of a new write of the same data, on a new connection. Dropping it would lose that write.

**A direct waiter that was killed** looks like one whose connection was reset, and which resends its write later. If its close ended the wait,
the owner's next write would not fence it, and the resent write could replace that one. So its URI stays fenced. A build that ended the wait passed
`test_uri_of_a_killed_waiter_is_not_fenced`. But after a proxy had closed the connection of a waiting QEMU, and the owner had written and closed, the resent write replaced the owner's.

**A direct destination in a group** fails its first write unless it reconnects. A build that accepted the TCP acknowledgement there passed
`test_migration_of_a_direct_guest_without_reconnect_delay`, and failed the two cases of `DelayedWriteFixture` that require the close behind a forwarder.
It was dropped, because a forwarder or a load balancer [acknowledges for a dead client](bugs/delayed-first-write.md), and a gateway cannot detect the latter.

**An owner whose host has died** sends as little as an idle one, or as the source of a post-copy migration. `NO_EXPLICIT_RELEASE` in `ownership.pml` frees the lock of a silent
owner, and two guests then write. `known_issues/test_silent_owner.py` shows the wait.

**Two direct clients of one URI** look like one client that reconnects, unless [their addresses differ](bugs/displaced-client-of-one-uri.md).

## Two hangs, found by reading

- A release that changed nothing in the gateway's copy returned without a message, although a handover could have made that client
  the owner under a later epoch. Every transition without a change is now confirmed under its lease, and otherwise runs again.
- The target of a handover that crashed before its first write stayed the owner, and a new client waited without end. Its hangup now counts like any owner's.

A third gap was in the upgrade: an idle owner stayed only in the gateway's memory after the finalization, until its next write. The gateway now stores it at once.

## The limit of 1,024 clients

One attach for each migration or backup reaches it within years. Evicting the oldest client was rejected: the shard does not know which
clients are in use, and the oldest may be a stopped guest's stored URI, a reader, or a writer of a shared volume. So the attach fails and names
`detach --client`, and a released URI can be used again.

## A close behind waiting data

A model testing the lock killed a direct client that had 4 MiB of waiting writes. The gateway had stopped reading, so it never saw the close,
and the writes applied when the owner closed. The liveness check had been skipped, because no other connection had written since the
handshake. A connection whose data has waited now always needs that check. `test_dead_waiter.py` fails without it.
