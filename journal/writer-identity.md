# One writer across restarts

[ownership.md](ownership.md) has replaced this rule.

## Problem

In 0.1.0 every attach of a volume printed one URI, and the newest connection that had written was the
writer. That order lived in a gateway's memory, and a reconnection changed it.

- A displaced client that reconnected became the writer again.
- If a migration's source reconnected after the destination had connected, the destination got EPERM.
  `test_live_migration.py` reproduced this on 0.1.0: the migration completed, and the guest logged I/O
  errors.

## Between clients

NBD has no session identifier, so the export name has to carry one.

| Option | Verdict |
|---|---|
| The peer's address | A load balancer or a forwarding member hides it, and two clients can share a host. |
| A counter: the highest attach that has written wins | The smallest state. It refuses a URI that has never written, for example a guest's after `qemu-img convert ... "$(caldera volume attach vm)"`, or a destination that was attached before its source. 0.1.0 allowed both. |
| The writer and a set of displaced clients | Chosen. The set keeps its 16 highest members, and acts as the counter below them. |
| Forget a writer that disconnects cleanly | A host that starts its stale guest again would displace the running one. |

A claim is a command of its own, and not a field of a commit. It costs a client's first write one Raft
round, and adds nothing to the other writes but a comparison. A displacement is permanent, so a delayed
duplicate of a claim is harmless. The price: a migration back to a former host needs a new attach.

Client 0 has the URI of 0.1.0. Format version 1 has only that client, which counts as the writer. So
the gateway has no branch for the version, and the first later client displaces it.
[Version 1 got distinct clients later](safety-at-version-1.md).

## Between the connections of one client

These two histories are the same bytes at the gateway:

1. A destination connects. The source reconnects and writes. The destination writes for the first time.
2. A client connects, and its first write is delayed. It reconnects and writes. The delayed write arrives.

The last write must succeed in the first, and must not in the second. No ranking of connections does
both, including one in which a reconnection inherits the rank of a lost writer. A TCP probe only reaches
the nearest proxy.

The gateway therefore closes that connection without a reply. A live client repeats the write on a new
connection, which is then the newest. A dead connection cannot. The reply stays EPERM if the connection
has written before, or if the writer cannot have reconnected: every other connection that the
attachment ever had has ended with `DISC`.

Clients that share a URI still cannot be told apart, so a displaced one returns by reconnecting.

## A wrong guess

The first run of the new tests failed as at format version 1. A shard without a cluster view does
assume that version, and now loads a view before its first volume. That was not the cause: the
management layer had left the client out of the URI.
