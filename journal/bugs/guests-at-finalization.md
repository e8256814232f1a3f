# A handover misjudged guests from before the finalization

**Found by** a model that tested the upgrade from 0.4.0.

| Symptom | Cause | Fix |
|---|---|---|
| A handover within 15 s of `finalize-upgrade` did not fence an idle guest, which later succeeded its replacement. | A gateway registered the open guests only when it next polled the format version. | The activation of version 5 revokes the leases of exclusive attachments, as that of version 4 does. |
| A handover within one client selected the idle source of a migration, and fenced the destination. | An owner from before the finalization was never registered, so its order was unknown. | Owners and waiters are registered too, in the order of their identifiers, which one relay process assigns consecutively. |
| If the relay restarted only after the finalization, a handover within one client selected the older guest. For a hung owner, the previous fix had caused that. | The relay registers its guests in any order, and each in a transition of its own. | The registry itself orders a client's guests whose identifiers differ by under 65,536. Those of different relay processes have random bases. |

**Cost.** The finalization pauses each open volume for one reopen.

**What remains.** A guest is registered only once its gateway has reopened the volume, and its relay is connected. The order of two guests that opened
the volume before the finalization, under different relay processes, is arbitrary.

**Open regression.** A model found that a process which closes the volume without `DISC` and without a write gets its next identifier at that close (`withdraw_registration`).
If it reopens the volume after an owner of its client has started, it sorts before that owner, so a handover fences it. No fix was attempted.
`known_issues/test_handover_to_former_reader.py` shows it.

**Tests.** `test_guests_at_finalization.py`, `OwnershipTest.GuestsOfOneRelayRegisterInTheOrderOfTheirIds`.
