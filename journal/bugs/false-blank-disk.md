# An intact or old disk counted as blank

**Found by** a model testing the metadata service, and five seeds at 769a0e2, which pass there with the last two fixes.

**Symptom.** A shard waited for `declare-lost`, and `status` named a node whose disk was not blank.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A copy from before `add-shards`, in a power loss | Its new replica drew a random id. | The id follows from that of group 0 on the disk. Replicas that earlier releases created keep their random ids. | `DisksFromBeforeANewShardAreToleratedInAPowerLoss` |
| A member restarts before its first entry (5207820, 5300822, 7003602) | A group without entries was opened only after the cluster group had answered. | Every group with a term is opened at the start. | `GroupWithAVoteAndNoEntryIsStored` |
| The other members return on disks from before its removal (5302970, 5311743) | The diagnosis ignored `removal_version`, which blocks the election even after the declaration. | `status` names the outdated members. | `StatusNamesOldDisksAndNotTheMemberThatWasRemovedSince` |
