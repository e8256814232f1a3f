# A migration back without a new attach failed the guest's writes

**Closed** by the [ownership lock](../relay-restarts.md): see `test_guest_migrates_back_without_a_new_attach`.
The rest describes release 0.3.0.

Found by a model testing the clients.

**Symptom.** A guest that had not written on its second host migrated back with the first host's settings. It wrote during that migration,
which displaced them, and then got `EPERM` on the first host.

**Cause.** The relay checked for a displacement only when the destination started.

**Fix.** The gateway marks the writer's description while a relay's guest with a later URI is connected. A relay then refuses a new guest, unless
another of its guests is using that URI.

**Cost.** A guest that restarts while a migration's destination waits for it needs a new attach.

**What remains.** A second host without a relay sends the same requests as a reader, beside which a guest must be able to restart. Letting the
returning guest write instead would need the previous writer not to be displaced.

**Tests.** `test_successor_guests.py`. `known_issues/test_guest_failover.py` has the remaining case.
