# A guest hung if the path between two members dropped large packets

- **Found by:** a model testing the clients.
- **Symptom:** After an MTU mismatch between a forwarding member and the holder, a write got no reply, and health was `ok`.
- **Cause:** A member replaces a holder only if the handshake with it fails, and the handshake had only small packets.
- **Fix:** It starts with 640 pipelined `NBD_OPT_LIST`, which every release answers: 10 KiB to the holder, and 12.5 KiB back.
- **Test:** `test_forwarded_guest_leaves_a_holder_behind_an_mtu_mismatch`, for both directions.
- **Cost:** One more round trip for each forwarded connection, so the timeout of an attempt is 2 s instead of 1 s.
