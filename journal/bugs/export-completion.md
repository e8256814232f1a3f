# An export replaced an S3 object, or succeeded without one

**Found by** a model, with Ceph's gateway and a mock server.

| Symptom | Cause | Fix |
|---|---|---|
| Two overlapping exports both succeeded. | Ceph 16 ignores `If-None-Match` in a completion. | Each takes a [lock](export-to-versioned-bucket.md), and checks the name again. |
| Status 0, and no object | A truncated response with status 200 had no `Error`, which counted as success. | A request names its result element, and is repeated without it. That covers listings too. |
| A finished upload failed after an embedded `InternalError`, slow white space or a lost response. | No retry, a limit of one byte a second, and no check | Any byte is progress. After `NoSuchUpload`, an object of the right size under the lock is the export's own. |
| One silent connection failed a restore. | An attempt had the timeout of all attempts. | There are at least two. |

Reserving the name itself with an empty object would need no second name, but SIGKILL would leave that as the image.

**What remains.** On such a server, another program's object is replaced if it appears between the last check and the completion. No request can exclude that.

**Tests.** `test_s3_faults.py`. `known_issues/test_export_overwrite.py` shows what remains.
