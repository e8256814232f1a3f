# A second host wrote after a handover to the direct owner's own client

**Found by** a model that read the code, and reproduced by another.

**Symptom.** After `volume handover` to the client of a connected direct owner, a second host with its URI wrote at once, although the owner had written since.

**Cause.** That handover clears `owner_host`, so that an owner whose address has changed can continue. Only a transition stores the address, and the
writes of the open connection needed none.

**Fix.** `is_uncontended_writer` is false while the address is missing, so the next write stores it.

**Cost.** That write takes one more Raft round.

**Test.** `test_other_host_waits_for_an_owner_that_has_written_since_its_handover`.
