# `guest resize` omits a disk that has a backup job of QEMU

**Found by** a model that tested `guest resize` with filter nodes.

**Symptom.** During `blockdev-backup`, the command resized the guest's other disk, did not name this one, and exited with 0. A `blkdebug` node has the same effect.

**Cause.** `find_node_pair` passes only `throttle` and `copy-on-read` nodes, and takes a disk below any other filter, such as the job's
`copy-before-write`, for one without a relay.

**Fix.** Open, and not attempted.

**Test.** `known_issues/test_resize_during_backup_job.py`.
