# An export reported its own object as another's

**Found by** a model with SeaweedFS 4.18 behind a proxy that dropped the response to a completion.

**Symptom.** The export exited with 1, although its object was complete.

**Cause.** That server checks `If-None-Match` before the upload ID, so the retry got 412 instead of `NoSuchUpload`.

**Fix.** An upload has a random tag in its metadata, by which the export recognizes the object. The size alone could be that of another export.

**Test.** `test_completion_retry_precondition.py`.
