# `--timeout` did not end a transfer that waited for a pipe

**Found by** a model that tested pipes.

**Cause.** The wait blocks the event loop, and so the timer that detects a stall. A blocking write also waits until the reader has taken all of its bytes.

**Fix.** The poll has the transfer's timeout, and the output is non-blocking during a write.

**Cost.** A producer that is silent for over 5 minutes needs a longer `--timeout`.

**Test.** `test_timeout_ends_the_wait_for_a_pipe`.
