# A closed reader succeeds the owner

**Found by** a model that tested the lock's succession.

**Symptom.** A process read through a writable relay, closed the socket without `DISC`, and kept running. It became the owner when the guest stopped, and the
writes of the guest's next start waited. Release 0.4.0 did not know such a reader.

**Cause.** A relay took each close without `DISC` for a lost connection, and kept the registration until the process exited.

**Fix.** If a guest has sent no write, and has closed all of its connections itself, the relay releases its instance and gives it a new one. The record stays, so a revoked guest
cannot move to a later URI. The relay first asks the gateway whether the guest is fenced, because the release would remove that fence.

**Cost.** One more connection to the gateway for each such close. A reader whose connection the relay has lost or ended stays registered until it exits.

**Test.** `test_closed_reader.py`.
