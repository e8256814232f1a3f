# Large replies to a gateway were dropped, and health stayed `ok`

- **Found by:** a model testing the health checks.
- **Symptom:** With packets over 4,000 bytes dropped from 5 storage nodes to a gateway, reads hung, and `safe-to-stop` approved.
- **Cause:** Only the gateway's ping was padded, and not its reply.
- **Fix:** A node echoes the body of a ping.
- **Test:** `test_large_replies.py`.
