# A spurious 412 counted as a finished backup

**Found by** a model reading the backup worker.

**Symptom.** An S3 server or a proxy answers a listing with 412. The worker logs `backup skipped`, and records the backup, although the repository has no manifest for it.

**Cause.** The S3 client mapped each 412 to `kAlreadyExists`, which `create_backup()` also returns if the snapshot's name has a backup.

**Fix.** Only a request with `If-None-Match` fails with that code, and each of its callers handles it. For other requests, 412 is an I/O error, so the job is repeated.

**Test.** `test_spurious_failed_precondition_is_no_scheduled_backup`.
