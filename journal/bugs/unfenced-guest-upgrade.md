# A relay's upgrade fences an owner that was once fenced

**Found by** a model that read the change which made a fence permanent.

**Symptom.** Under release 0.4.0, a guest got `EPERM`, and a handover made it the owner again. After `relay restart` of the new release, all of its writes
got `EPERM`, while the shard still listed it as the owner.

**Cause.** A relay of 0.4.0 never clears `has_been_fenced`, and the new one took the stored flag for a permanent fence.

**Fix.** A flag from a file of 0.4.0 is marked `is_fence_reversible`. The guest's next write sends `ACQUIRE` with offset 1, as 0.4.0 did, which succeeds only if the shard stores
fences and has none for the guest. A success clears the flag, and `EPERM` makes it permanent.

**Rejected.** Clearing the flag after a successful `IDENTIFY`: before format version 4, a restarted gateway has forgotten the fence.

**Test.** `test_unfenced_guest_upgrade.py`.
