# A relay read too much of a connection, or too little

Found by a model testing clients.

| Symptom | Cause | Fix |
|---|---|---|
| A client that sent 512 MiB of writes before it received a reply aborted its relay, and each restarted one. | A request stays in the connection's log until its reply can be sent, but the parser only counted unfinished writes. | The relay stops reading while the log is full and replies are unsent. |
| QEMU's read hung behind two waiting writes of 17 MiB. | The parser stopped at the gateway's limit of 32 MiB. | Once the writes have stalled for 1 s, a relay accepts 480 MiB, which is 15 of QEMU's 16 requests at their largest. |
| `device remove --force` behind such writes released nothing. | The close ended the connection before the parser reached its `DISC`. | After a close, the relay moves the remaining input to the log, and looks for the `DISC` there. |

A higher limit at all times was rejected: a bulk writer would queue 480 MiB ahead of its reads on the connection to the gateway.

**Cost.** A stalled connection can hold 480 MiB twice, in the log and in buffers. A read behind the limit of 32 MiB waits for up to 2 s.

**Tests.** `test_relay_log_overflow.py`, `test_relay_read_behind_large_writes.py`, `test_forced_device_removal.py`.
