# A restarted relay knew only one of a guest's two connections

- **Found by:** a model testing the clients, which saw a relay's record vanish in a `guest resize`. The fixing model showed the wrong writes
  with that command's QMP steps.
- **Symptom:** After a relay's restart, a guest closed one of two connections. A writer could then get `EPERM`, and a displaced guest wrote
  again. A first write that was resent beside an idle connection replaced another client's later write.
- **Cause:** The record had one socket for each guest. `DISC` on the only reconnected one erased it, and the idle check saw only the newest.
- **Fix:** The record lists all sockets. A new connection replaces a lost one only if the guest has closed that socket. The record stays while
  one is left, and a guest is idle only if it holds all of them.
- **Tests:** `test_guest_stays_displaced_after_closing_one_of_two_connections` and
  `test_outdated_write_is_refused_beside_an_idle_connection`.
- **Cost:** A lost connection that the guest closes without `DISC` looks like one that will reconnect. The guest then counts as open, even
  after it closes the disk, until its next connection ends or its process exits.
