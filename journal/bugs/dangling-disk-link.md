# A blank file replaced a dangling disk link

**Found by** a model testing the data path on real processes.

**Symptom.** Four nodes started before the targets of their `disk` links were mounted. After the mount and a restart they
still ran on blank files, and a volume was unreadable.

**Cause.** `DiskFile` took a dangling link for a missing file, and renamed a new file over it.

**Fix.** The node exits with an error that names the link. A dangling `data_dir` already had that result.

**Test.** `test_dangling_disk_link.py`.

**Cost.** None.
