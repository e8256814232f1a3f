# A restart counts as a disk substitution (open)

Found by a model testing upgrades. Nine storage names had once had other disks. After a rolling restart, sources were
retained for 7 days: drains did not end, and discards freed no space.

**Cause.** `admit_disk` removes a known `stored_node` from the request, and `replaces_disk` reads the field afterwards. So
each registration passes for the repeated request of a disk without its identifier. For the same reason, the substitution of a
returning disk is logged only after its registration.

**Attempt.** Reading the identifier before `admit_disk`, if the registry has it for that disk. The change conflicted with the
detection of returning originals, and is not merged.

**Test.** `known_issues/test_restart_counts_as_substitution.py`.
