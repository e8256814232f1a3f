# A guest that migrated during the change to TLS hung

**Found by** a model that tested [the change of `nbd_tls`](tls-on-last-gateway.md).

**Symptom.** With two gateways, a guest migrated after its attachment's gateway had changed to TLS. Its writes waited without end once the other had changed too.

**Cause.** The destination's URI names the plaintext holder, which has no plaintext peer. So its client lacked `can_fail_over`, and `is_tls_successor` refused that gateway after its change.

**Fix.** A relay's client also has `can_fail_over` if its URI names another gateway than the attachment's.

**Test.** `test_guest_that_migrates_during_the_change_to_tls_follows_it`.

## Open: a client of `relay add` or OpenStack

Such a client never has `can_fail_over`, so it still hangs. An open of a new URI at the attachment's gateway moves the volume to the group with TLS, and ends the hang.
`known_issues/test_uri_of_holder.py` shows both.

## Open: a restart of the plaintext gateway

A model found that the destination still hangs if that gateway is down for 9 s before its change. The source's relay has no guest, and
[its revocation query](takeover-by-idle-relay.md) opens the volume with TLS at the attachment's gateway, even after its client has been revoked.
The destination's relay knows only the plaintext gateway, which cannot forward to that holder. Its writes continue once that gateway requires TLS too.
Without the source's relay, they continue after the restart. No fix was attempted. `known_issues/test_restart_during_tls_change.py` shows it.

## Open: a snapshot's URI

`attach_snapshots` passes no holder to `select_uri_gateway`, because `SnapshotInfo` has none. Its URI can thus name a gateway that cannot forward to the holder.
No fix was attempted: naming the holder has its own bugs, because `node remove` and the routing assume that a URI names the attachment's gateway.
`known_issues/test_snapshot_uri_after_tls_change.py` shows it.
