# Stale guests wrote during and after an upgrade from 0.3.0

Found by three models testing clients and upgrades.

| Symptom | Cause | Fix |
|---|---|---|
| After a gateway's restart, a duplicate fenced a guest that had started under 0.3.0. | That guest has instance 0, from which any instance of its client could take over. | No takeover from an inherited owner. A handover fences it under a separate identifier, because it unfences instance 0. |
| With a new relay and a gateway of 0.3.0, two guests wrote in turn. | That gateway sees one client, and the relay took its `EINVAL` for a success. | The relay applies the lock's rule to the guests of a URI while its gateway cannot, and stores their states. |
| A revoked guest wrote with the URI of a later attach. | A relay without a volume link removed its records although the guest ran. | It stays while any recorded guest may run. |

Letting the newer guest displace the older one, as a relay of 0.3.0 does, was rejected: a duplicate would fence the running guest.

**Cost.** With a gateway of 0.3.0, a migration's destination on the same host waits until the source closes.

**Tests.** `test_lock_during_upgrade.py`, `OwnershipTest.NoGuestTakesOverFromAnInheritedOwnerOfItsClient`.

## Open: a takeover before format version 4

After a gateway's restart, any client can take over from an owner that has not reconnected. Replicas of 0.3.0 store only the last writer's client, and no
release. So "the owner has closed" and "the owner has not reconnected yet" leave the same state, and the new gateway sees the same write of another client
in both. Making that write wait would hang every migration or restart on another host that follows a restart of the gateway, with no `handover` to end it. A delay would
let a clock decide. A gateway's own disk does not help, because another gateway may be the next holder. One client still writes at a time.
`known_issues/test_takeover_before_finalization.py` shows it.
