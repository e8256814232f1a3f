# A relay displaced a process that had disconnected

Found by a model testing the fixes for delayed writes.

**Symptom.** A program wrote and disconnected, and another wrote. The first program's next connection got `EPERM`.

**Cause.** The relay identified a guest by its process, and took each new connection for a reconnection.

**Fix.** It removes a guest from its records when that guest's last connection ends with `DISC`.

**Cost.** A process that closes its socket without `DISC` is indistinguishable from one that reconnects, and stays
displaced.

**Tests.** `test_process_can_reopen_a_relay_after_another_writer_exits`.
