# A resent release cancelled a handover

**Found by** a model that read the lock's code.

**Symptom.** A guest closed, and the reply to its `RELEASE` was lost. A handover reserved the lock for that client, and the resent request freed it.

**Cause.** The release of any guest that is not fenced ended its client's reservation, because a relay of 0.4.0 does not register a guest that never writes.

**Fix.** A relay that registers its guests sends `UNREGISTER`, which changes nothing for a guest without a record. It falls back to `RELEASE` at a gateway of 0.4.0.

**Cost.** If a relay could not register a handover's target, as on a full file system, and that guest closes without a write, another client needs a handover.
A relay of 0.4.0, and format version 4, keep the bug.

**Tests.** `test_resent_release_does_not_cancel_a_handover`, and `NO_RECORD_CHECK` in `ownership_succession.pml`.
