# A restart counted as a disk substitution

Found by a model testing upgrades. Nine storage names had once had other disks. After a rolling restart, sources were
retained for 7 days: drains did not end, and discards freed no space.

**Cause.** `admit_disk` removes a known `stored_node` from the request, and `replaces_disk` read the field afterwards. So
each registration passed for the repeated request of a disk without its identifier. For the same reason, the substitution of a
returning disk was logged only after its registration.

**Fix.** `find_stored_node` reads the identifier first. It counts only if the registry has it for that disk.

**Tests.** `test_restart_after_disk_renewal.py`. No test covers the order of the two log entries.
