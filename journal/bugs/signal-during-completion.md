# An export ignores signals while its S3 server is unavailable (open)

**Found by** a model that tested the transfers.

**Symptom.** If the server answers 503 at the start or the completion of an export, repeated SIGTERMs do not end the command
while it retries. During the upload of a part, they do.

**Cause.** These requests block the event loop, and have no stop token. The event loop also restores the default action for a second signal.

**Test.** `known_issues/test_signal_during_completion.py`.
