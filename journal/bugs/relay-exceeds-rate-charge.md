# A guest behind a relay got less than its rate limit

Found by a model that tested everyday use.

| Symptom | Cause | Fix |
|---|---|---|
| With `--iops 10`, reads of 1,280 KiB reached 5 a second. | The relay sends each slice of 1 MiB as a request, and the gateway charged each. | The relay marks further slices with a command flag. The gateway then charges only their bytes. |
| With `--bandwidth 10M`, mixed I/O reached 8.75 MiB/s. | The relay's probe waited behind throttled requests, so it repeated each read on its second connection. | Heartbeats say that the connection is throttled, and the relay then repeats no read. |

A client could set the flag on every request, so the gateway accepts it only directly after a full slice, and up to 32 MiB. A slice that
arrives before its predecessor, or on another connection, is charged.

Cost: one more negotiated [NBD extension](../../docs/nbd.md). With a relay, forwarder or gateway of 0.4.0, both bugs remain. No stored format changes.

The tests are `tests/integration/test_rate_limits_through_relay.py` and `tests/unit/nbd/continuation_tracker_test.cc`.
