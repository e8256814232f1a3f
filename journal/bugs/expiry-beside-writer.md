# `backup expire` reports a missing object beside another writer

Found by a model that ran concurrent writers against a mock S3 server: 2 of 80 expiries failed.

**Symptom.** The command exits with 1 and `the object is missing`, which the manual describes as lost backups. Every backup is intact.

**Cause.** `list_used_objects` reads the manifests and indexes of the kept backups. If another writer has expired one meanwhile, the result is `kNotFound`,
and `change_history` repeats only after `kBusy`.

**Fix.** After a missing object, the expiry checks whether the history has advanced, and then starts again.

**Test.** `tests/integration/test_expiry_beside_writer.py`.
