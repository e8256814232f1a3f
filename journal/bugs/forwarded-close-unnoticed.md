# A forwarding member hid the close of its client

Found by a model testing the guests.

**Symptom.** A killed guest's rate-limited writes kept starting for seconds, and its replacement got `EPERM`.

**Cause.** The member turned a reset into a half-close, and consumed the holder's replies.

**Fix.** It polls the client's socket every 200 ms, and resets its connection to the holder once that is closed.

**Tests.** `test_forwarded_dead_guest.py`.
