# A second host wrote after a handover to the direct owner's own client

**Found by** a model that read the code, and reproduced by another.

**Symptom.** After `volume handover` to the client of a connected direct owner, a second host with its URI wrote at once, although the owner had written since.

**Cause.** That handover clears `owner_host`, so that an owner whose address has changed can continue. Only a transition stores the address, and the
writes of the open connection needed none.

**Fix.** `is_uncontended_writer` is false while the address is missing, so the next write stores it.

That left a race, which failed the first test in CI and in 1 of 5 runs on a busy machine: a write that arrived before the gateway had opened the volume again was admitted with the
old address. A handover returns only once the gateway's lease has ended, so a direct client's write without a read lease now takes the same path.

**Cost.** That write takes one more Raft round. While a gateway has no read lease, each batch of a direct client's writes first waits for a confirmation by the shard.

**Tests.** `test_other_host_waits_for_an_owner_that_has_written_since_its_handover`, and for the race `test_other_host_waits_for_an_owner_whose_write_overtakes_the_notice_of_its_handover`.
Neither the models nor the simulator have host addresses.
