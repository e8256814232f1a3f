# A former owner got EIO instead of EPERM

**Found by** a model that tested the lock, in 66 of 82 handovers to a waiting guest.

**Symptom.** The former owner's next write got `EIO`, which leaves its range undefined, although it was never applied.

**Cause.** A new waiter ends the writes of the owner's connections, so the next write closed its connection. The relay resent it, and reports the refusal of a retry as `EIO`.

**Fix.** If the guest is fenced, the gateway refuses the write on the ended connection. That needs format version 5, in which a guest's fence is permanent.

**Test.** `test_former_owner_gets_eperm_after_a_handover_to_a_waiting_guest`.
