# A duplicate took the lock of a direct owner with its URI

**Found by** a model that tested the lock.

| Symptom | Cause | Fix |
|---|---|---|
| A relay's guest waited for a direct owner with the same URI. After a gateway restart, or a lost connection of the owner, it wrote, and the owner got `EPERM`. | `may_take_over` let any guest replace instance 0 of its client while that had no connection. The rule was meant for the target of a handover, and for the URI of a crashed tool. | It applies only to a designated owner, or to a disconnected one if the guest has not waited before. |
| After `finalize-upgrade`, a second host with the URI of a connected owner wrote at once. | Only a connection's first write stored the owner's address, and format version 4 has no field for it. | The gateway stores it when it learns of version 5. |
| After its gateway had changed to an IPv6 listener, the owner waited for itself. | Its address appeared as `::ffff:A.B.C.D`. | The prefix is removed. |

**Cost.** If a direct owner crashes while its gateway is down, a relay's guest with its URI needs a handover.

**Tests.** `test_owner_without_relay.py`, `test_owner_is_the_same_host_for_a_dual_stack_listener`, `OwnershipTest.OnlyANewGuestTakesOverFromADisconnectedOwnerOfItsClient`.
