# Writes that a rollback or a deletion discarded stayed stored

**Found by** a model testing the open leads.

**Symptom.** Each cycle took a snapshot, wrote 60 MiB, detached and at once rolled back. The 13th got `ENOSPC`, with
25 MiB of listed data in 1,056 MiB raw. Deleting a volume whose snapshot had a clone leaked likewise.

**Cause.** A destage retains its last version, and the snapshots that it saw at its start, even if nothing shows them
any more. A later run's overwrite counts bound such dead blocks, but a first run has none for them. Its new range was also
recorded as compacted after all releases, so no scan was ever due.

**Fix.** From format version 3 on, such a destage leaves its new ranges due. The activation of that version makes
every range due once whose map has ever released a version, which returns the earlier leaks. Both only schedule
the ordinary compaction, which determines the live blocks as before.

**Tests.** `UsageTest.*BeforeTheFirstDestage*`, `ShardEditTest.FirstDestageThatAssumedADeletedSnapshotMarksTheRange` and
`ShardEditTest.ActivationOfVersion3MarksTheRangesOfEarlierDestagesOnce`.

**Not built.** A scan of all unwritable maps by each new leader would work before the finalization, but repeat after every
election. Dropping the blocks in the destage would add a second place that decides what is dead.

**Cost.** The finalization causes as many paced scans as the deletion of a snapshot of those volumes. Until then, the
space stays occupied.
