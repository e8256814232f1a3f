# A relay in another PID namespace refuses valid guests after its restart

**Closed** by the [ownership lock](../relay-restarts.md): see `test_relay_in_another_pid_namespace_distinguishes_its_guests`.
The rest describes release 0.3.0.

Open. **Found by** a model testing the records of unidentified guests, of which it is a regression. That fix stays, because without it
a stale write replaced an acknowledged one.

**Symptom.** A process that has the disk open and has not written exits while the relay is down. After the restart, the writer or a new
destination with the same settings gets `EPERM`.

**Cause.** The relay sees no process identifiers, so all guests of an export name share one record. The next connection inherits the
unknown age of a first write that the exited process might have resent.

**Untried fix.** Claim with age 0 if an unidentified connection of that export name was the writer. That would not help the destination.

**Test.** `known_issues/test_container_relay_records.py`.
