# Deleting a dirty bitmap's base gave EIO

**Found by** a model testing the open leads.

**Symptom.** A connection to `vm@new` had selected `qemu:dirty-bitmap:old`. After `snapshot delete vm@old`, its block
status requests failed, also for `base:allocation`.

**Cause.** A bitmap does not retain its base, and the lookup's `kNotFound` became `EIO`.

**Fix.** The requested range is then reported as dirty, which is correct for any backup. Retaining the base was
not built: a reader could then keep a schedule from freeing space.

**Test.** `test_block_status_reports_dirty_blocks_after_the_deletion_of_the_base` in `tests/integration/test_volume_changes.py`.

**Cost.** Such a backup copies unchanged blocks.
