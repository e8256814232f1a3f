# Another connection's close released a running owner's lock

Known since [the relay's restarts](../relay-restarts.md), where a model found it.

**Symptom.** An owner had lost its connection. Another connection of the same guest or URI sent `DISC`, and a duplicate got the lock.

**Cause.** A connection that follows a lost one may be its replacement, or an additional one.

**Fix.** A relay takes it for the replacement only if it has written, and otherwise keeps the lock until the process exits. A direct connection's `DISC` never releases
an owner that a relay has inherited from 0.3.0, although both have instance 0, or one with [another IP address](displaced-client-of-one-uri.md).

**Cost.** If a disk is unplugged without a write since its reconnection, its lock stays until the guest exits, or until a handover.

**Test.** `test_additional_connection_after_a_lost_one_releases_nothing`.

## Open: a tool on a direct owner's URI and host

After a gateway's restart, the gateway sees a connection of the owner's URI that writes nothing and sends `DISC`. That is a tool, or the idle owner that has reconnected
and is the source of a migration. Both can come from one address, and send the same bytes. Ignoring that `DISC` would hang the destination in the second case, which
`OwnershipRestartTest.WriteWaitsUntilTheOwnerDisconnects` requires to work. `known_issues/test_displacement.py` shows the first.
