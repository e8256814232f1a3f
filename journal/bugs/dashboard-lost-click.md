# The dashboard lost a click, and did not say what its latency omits

Found by a model testing the dashboard.

**Cause.** A refresh replaced a table's row between the press and the release of its button. The latency starts when a rate limit has admitted
the request, and no label said so. The gateway cannot time a request that it has not yet read from the socket.

**Fix.** A table skips its refresh while one of its buttons is pressed. Both latency labels name the rate limit.

**Test.** `check_busiest_volumes` in `test_dashboard.py` holds the button until the load has ended.
