# A displaced client returned by reconnecting

Found by a model reading the manual.

**Symptom.** Of two hosts with one URI, the displaced one wrote again after a gateway restart.

**Cause.** The newest connection of a URI wins.

**Fix.** A relay records its guest as displaced when the gateway answers a write with `EPERM`.

**Two hosts without relays** (format version 5). The shard stores the IP address of a direct owner's last write. A write of that URI from another address waits, and is refused
if the owner writes first. That address's `DISC` releases nothing. Making each address an instance of its own was rejected: a connection through a forwarder has none, and must
still count as the owner's.

The cost: a client whose address changes, or that restarts on another host before the gateway has seen its close, waits for a handover to its own client.
A migration with one URI waits until the source closes. The waiting host is only in the gateway's memory, so a write that it resends after a restart waits again.
`test_hosts_with_one_uri.py` is the test. The simulation's connections have no IP address, and do not reach this rule.

**What remains.**

| Case | Why |
|---|---|
| Direct clients on one host, or behind NAT, a load balancer or a forwarder | A new connection has the same bytes and the same address as the writer's. `known_issues/test_displacement.py` runs both cases. |
| A return to release 0.1.0 | That release stores no clients, and lets any of them write. Afterwards nobody knows which one has. |

A loss of metadata is no such case, by reading: a recovery ends the shard's attachments, and a rollback to before a claim also removes the
new writer's commits, which the witnesses detect.

**Test.** `RelayTest.GuestThatSharesItsUriStaysDisplacedAfterAGatewayRestart`.
