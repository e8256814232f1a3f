# `guest resize` omits a disk that has a backup job of QEMU

**Found by** a model that tested `guest resize` with filter nodes.

**Symptom.** During `blockdev-backup`, the command resized the guest's other disk, did not name this one, and exited with 0. A `blkdebug` node has the same effect.

**Cause.** `find_node_pair` passed only `throttle` and `copy-on-read` nodes, and took a disk below any other filter, such as the job's
`copy-before-write`, for one without a relay.

**Fix.** It follows every node down to the last one. If a raw disk of a relay has another kind of node, the command names the disk and that node, resizes the other disks, and exits with 1.

**Test.** `test_disk_with_a_backup_job_is_reported_and_grows_after_the_job`.
