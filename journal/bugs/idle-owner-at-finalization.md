# A second host writes beside a direct owner that was idle during an upgrade

**Found by** a model that tested the upgrade from 0.4.0.

**Symptom.** A direct owner last wrote through a gateway of 0.4.0, and reconnected after that gateway's upgrade. After `finalize-upgrade`, a second
host with its URI wrote at once, and the owner's connection was closed at its next write. With a write before the finalization, the second host waits.

**Cause.** `OwnershipLock::store_upgraded_ownership` stored only the address of a connection that has written at this gateway. With an empty
`owner_host`, any host counts as the owner's.

**Fix.** Without a writing connection, the gateway stores the address of the owner's open connections, if they all have the same one.

**Cost.** A model found that the fix stores the wrong address if the owner has not reconnected, and only another host with its URI is connected. The owner's writes then wait
until that host closes, or until a handover, and a write of that host fences it. The gateway sees the same as in the bug: one host is connected, and another writes.
The fix stays, because a wait is safer than a duplicate's write.

**What remains.** An owner that has no connection at the finalization, or shares its URI with a connected host, gets its address only from its next write.
Storing the address of the first later connection was considered and rejected: QEMU reconnects only at its next request, so that connection may be a migration's
destination or a tool. The owner would then wait for it, and be fenced by its write. Release 0.4.0 has stored nothing that tells them apart.

**Tests.** `test_other_host_waits_after_the_finalization`. `known_issues/test_idle_owner_at_finalization.py` shows what remains.
