# A volume's only guest got `EPERM` after its relay was killed

- **Found by:** a model testing the clients.
- **Symptom:** A relay was killed within 200 ms after a guest's start or a `guest resize`, and the guest issued its first write before the
  next relay started. That write and all later ones failed.
- **Cause:** Each new connection stored an unknown version, also over the guest's known one, and the real one only 200 ms later. The next
  relay could not show that nobody had written since.
- **Fix:** The relay stores a new guest's version before its reply to `GO`. A further connection keeps the recorded version.
- **Test:** `test_only_guest_writes_after_an_early_relay_kill`.
- **Cost:** One round trip in a guest's first handshake, and up to 3 s while the gateway's read lease is expired.
- **What remains:** A gateway has no version while another client writes or its read lease stays expired. The
  [200 ms](guests-of-restarted-relay.md) then still apply.
