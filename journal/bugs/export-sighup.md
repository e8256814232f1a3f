# SIGHUP left the snapshot of an export

Found by a model testing the operator's tools. A closed terminal left `export-*`.

**Cause.** Only SIGTERM and SIGINT started the cleanup.

**Fix.** A transfer treats its first SIGHUP as SIGTERM, and ignores later ones, because both the kernel and
the shell send one. Under `nohup` it continues.

**Test.** `test_export_leaves_no_snapshot_after_sighup` in `test_files_in_use.py`, which fails on 0.2.0.

**Cost.** None.
