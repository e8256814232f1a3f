# QEMU does not start with the settings that `relay add` prints for a snapshot

Found by a model testing the clients.

**Symptom.** QEMU exits with "Permission denied".

**Cause.** The settings lack `read-only=on`, and a URI does not show that its export is read-only.

**Open.** No fix was attempted. `relay add` would have to query the export's flags, without counting as a connection of the URI, and would
then depend on a running gateway.

**Test.** `test_qemu_starts_with_the_settings_for_a_snapshot` is expected to fail.
