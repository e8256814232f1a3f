# `backup expire` deletes the last backup that restores

Found by a model that read the repository's code, and confirmed on real processes with a mock S3 server.

**Symptom.** The newer of two backups lacks a pack. `backup expire --keep 1` deletes the older one, and exits with 0. No backup restores afterwards.
The manual says that no backup expires for one that lacks an object.

**Cause.** Only `backup create` lists the objects that remain in use. `attempt_expiry` commits and deletes without that.

**Fix.** Unless it keeps none, an expiry first lists the objects of the newest backup, and refuses if one is missing.

**Test.** `tests/integration/test_expiry_beside_lost_backup.py`.
