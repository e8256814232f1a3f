# `force-quorum` replaced a running majority with three old disks

**Found by** a model testing the core on real processes.

**Symptom.** A group had grown from 3 to 7 replicas. Its first three nodes returned on disks from before that, cut from the other
four, which kept serving. `status` offered `force-quorum`, which continued from an old replica and lost an acknowledged write.

**Cause.** The fork's view replaced the client's `metadata_addresses`, so the survey never asked the four.

**Fix.** Every survey also asks the configured addresses. The planner takes a group's state only from the leader that its newest
replica follows.

**Test.** `test_forced_quorum_on_fork.py`.

**Limit.** A node that is neither in `metadata_addresses` nor known to one that answers cannot be asked.
