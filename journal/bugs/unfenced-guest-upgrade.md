# A relay's upgrade fences an owner that was once fenced (open)

**Found by** a model that read the change which made a fence permanent.

**Symptom.** Under release 0.4.0, a guest got `EPERM`, and a handover made it the owner again. After `relay restart` of the new release, all of its writes
got `EPERM`, while the shard still listed it as the owner.

**Cause.** A relay of 0.4.0 never clears `has_been_fenced`, and the new one takes the stored flag for a permanent fence.

**Test.** `known_issues/test_unfenced_guest_upgrade.py`.
