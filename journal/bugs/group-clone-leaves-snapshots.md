# An interrupted clone of a Cinder group left snapshots

**Found by** a model that reviewed the driver.

**Symptom.** After `cinder-volume` died, each source volume kept a snapshot `source-of-UUID` that Cinder did not know.

**Cause.** Only the call that took them deleted them.

**Fix.** The deletion of the incomplete group deletes them too. A sweep at the service's start was rejected, because another service may be cloning.

**Test.** `test_deletion_of_an_interrupted_group_clone_removes_its_snapshots`.
