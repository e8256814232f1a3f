# "Data is lost" stayed after the documented steps

Found by models testing storage faults and metadata recovery (storage 4; metadata 24, 25). After every listed range was overwritten and every
listed snapshot deleted, health stayed `unavailable` and `check` listed nothing.

**Cause.** A deleted snapshot stays whole while a clone or a rollback inherits from it, and so do its lost blocks. Only a saving of space
started a flattening, and never for a map with lost data. A severed clone counted as a loss until someone flattened it. A flattening that had
started also retained the version that showed the loss, so no overwrite could finish it.

**Fix.** While a map has lost data, workers keep measuring how many lost blocks its hidden versions show. Children of such a version, and severed
clones, are measured too, and flattened once their oldest version shows none. From format version 3 on, a job that meets a lost block moves
the flattening to the oldest version that is still held. A lookup for a flattening passes over a lost page that newer entries hide.

**Safety.** The counts only decide when to start. A flattening fails on any lost block that a held version shows, and nothing is released
before it ends, so a returning disk still completes the blocks. A later version inherits a subset of an earlier one's blocks, so the late edit of
an earlier job is still complete.

**Rejected.** Flattening all children of a map with lost data would copy an image for each clone because of a loss in the template's newer
blocks, and would occupy the workers with jobs that cannot finish.

**Tests.** `test_inherited_losses.py`, and in `DamageTest`: `LossInADeletedSnapshotEndsWhenNoDescendantShowsIt`,
`FlatteningFinishesOnceTheLostBlocksAreOverwritten` and `LostRunPageOfADeletedSnapshotEndsWhenItsCloneDiscardsTheBlocks`.

**Cost.** While a loss lasts, its measurements may take a third of one job slot. With the usual pauses of 50 times a job, clearing took up to 134 s on a
loaded machine. One copy for each dependent. If they do not all fit in half of the free space, none starts, and the loss stays reported. Dropping the lost
entries from the hidden version would need no copy, but a stored marker, and a proof from every shard that no child shows them.

**Tried and discarded.** Starting each copy that fits by itself ended the loss in the expected failure of `known_issues/test_space.py`, but its 200 copies took the writable space
from 235 to 36 MiB within a minute. With more clones, that rule would use up the guests' space and leave the loss reported all the same.
