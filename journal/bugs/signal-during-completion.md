# An export ignores signals while its S3 server is unavailable

**Found by** a model that tested the transfers.

**Symptom.** If the server answers 503 at the start or the completion of an export, repeated SIGTERMs do not end the command
while it retries. During the upload of a part, they do.

**Cause.** These requests block the event loop, and have no stop token. The event loop also restores the default action for a second signal.

**Fix.** Every request of an export or import has the stop token, except those of the cleanup, which have a timeout of 2 s. An interrupted
completion reports that the object may exist.

**Test.** `tests/integration/test_signal_during_completion.py`.
