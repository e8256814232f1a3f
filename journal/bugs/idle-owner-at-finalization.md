# A second host writes beside a direct owner that was idle during an upgrade

**Found by** a model that tested the upgrade from 0.4.0.

**Symptom.** A direct owner last wrote through a gateway of 0.4.0, and reconnected after that gateway's upgrade. After `finalize-upgrade`, a second
host with its URI wrote at once, and the owner's connection was closed at its next write. With a write before the finalization, the second host waits.

**Cause.** `OwnershipLock::store_upgraded_ownership` stores only the address of a connection that has written at this gateway. With an empty
`owner_host`, any host counts as the owner's.

**Fix.** Open, and not attempted.

**Test.** `known_issues/test_idle_owner_at_finalization.py`.
