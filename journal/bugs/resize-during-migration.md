# `guest resize` during a migration lost the new range

- **Found by:** a model testing the clients.
- **Symptom:** The migrated guest got EIO for a block that it had written on the source.
- **Cause:** The destination keeps the size of its own NBD handshake.
- **Fix:** The command asks QEMU for a migration before and after its work, on the source and on the destination. The
  source cannot see a destination that was started before `volume resize` and to which no migration has begun, so its
  relay refuses the larger connection while the gateway reports a guest with a later URI. A writable client without a relay now counts too,
  because tools have had `--read-only` since 0.4.0.
- **Rejected:** Growing the waiting destination. QEMU checks requests against the size of its handshake.
- **Cost:** Any running guest with a later URI that is not displaced prevents the resize.
- **Test:** `test_guest_resize.py::test_resize_is_refused_until_a_migration_has_ended`, which fails with release
  0.2.0, `test_resize_is_refused_while_a_destination_waits`, and `test_resize_is_refused_while_a_direct_destination_waits`.
