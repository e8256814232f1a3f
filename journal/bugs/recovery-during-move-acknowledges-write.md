# After a recovery during a move, a gateway acknowledged uncommitted writes

Found by a model testing the moves of 0.4.0.

**Symptom.** The quorum was lost between an export and its import, with a commit unanswered. After `force-quorum` the write succeeded, and its block had the old data.

**Cause.** A recovery ends the attachments in a shard's table, but this one was in the export's record. The destination imported it, and the recovery raised the map's version
to 2^52. The gateway resumed, and took that version as proof of its commit.

**Fix.** No attachment leaves or enters a shard that is being reconciled. The source's rule matters too: its recovered log may have the export where the lost one had more writes.
Both leaders remove the attachments before the import is logged, so the fix needs no format version.

A gateway could also refuse a version above its last one. That was left out, because the narrowing of an empty map's ranges raises its version too.

**Cost.** The guest of a volume that was moving must restart, also if only one of its two shards was recovered.

**Test.** `RecoveryDuringAMoveAcknowledgesNoUncommittedWrite`.
