# A closed reader succeeds the owner (open)

**Found by** a model that tested the lock's succession.

**Symptom.** A process read through a writable relay, closed the socket without `DISC`, and kept running. It became the owner when the guest stopped, and the
writes of the guest's next start waited. Release 0.4.0 did not know such a reader.

**Cause.** A relay takes each close without `DISC` for a lost connection, and keeps the registration until the process exits.

**Test.** `known_issues/test_closed_reader.py`.
