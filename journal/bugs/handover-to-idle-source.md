# A handover selects the source of a migration (open)

**Found by** a model that tested the lock's succession.

**Symptom.** Both guests of a migration had one client, and the source had not written the disk. The destination wrote, and the handover that completes
the migration fenced it. Release 0.4.0 changed nothing in that case.

**Cause.** `Ownership::hand_over` selects the client's only idle guest, also if the owner belongs to that client and has opened the volume later.

**Test.** `known_issues/test_handover_to_idle_source.py`.
