# Three gaps after the restart of a relay (open)

**Closed** by the [ownership lock](../relay-restarts.md): see `test_guest_ownership.py`.
The rest describes release 0.3.0.

- **Found by:** a model testing the order of relayed first writes.
- **Symptom:** A destination gets `EPERM` if its relay is killed within 200 ms after the source's last write, or if it reads within 25 ms of that write and writes 0.5 to 2 s later. `volume detach` of an idle guest needs no `--force`.
- **Cause:** The relay stores the version every 200 ms, checks idle guests every 25 ms, and connects to a gateway only when its guest does.
- **Fix:** Not attempted. A shorter time for resent writes would end the second case, but would accept an outdated write of a guest that stalls between two resent requests.
- **Test:** The expected failures in `test_restarted_relays.py`.
