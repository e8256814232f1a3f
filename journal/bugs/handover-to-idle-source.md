# A handover selects the source of a migration

**Found by** a model that tested the lock's succession.

**Symptom.** Both guests of a migration had one client, and the source had not written the disk. The destination wrote, and the handover that completes
the migration fenced it. Release 0.4.0 changed nothing in that case.

**Cause.** `Ownership::hand_over` selected the client's only idle guest. An owning source with an idle destination and an owning destination with an idle source had the same state.

**Fix** (format version 5). `Ownership` lists the guests in the order of their registration, and an entry stays when its guest becomes the owner. A handover never selects an idle guest
that registered before an owner of its client. A handover that keeps the owner now fences all other guests too, as the manual says.

**Rejected.** Refusing that handover would fail the migration scripts that work with 0.4.0. Leaving the source unfenced would let it succeed the destination.

**Cost.** A handover fences an idle destination that opened the volume before its source of the same client. The order can also be wrong if both guests
were open at `finalize-upgrade`, or if the source was registered again after a lost connection. One guest writes in each case.

**Tests.** `test_handover_to_idle_source.py`, `OwnershipTest`, and `NO_OPEN_ORDER` in `tests/model/ownership_succession.pml`.
