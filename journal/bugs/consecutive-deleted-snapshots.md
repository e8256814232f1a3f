# Data that only two deleted snapshots held was never freed

Found by a model testing volume management (volumes 9).

**Cause.** A hidden version's share counted only its unique blocks, unless all versions of its map were hidden. Blocks that two hidden
versions shared counted for neither.

**Fix.** Consecutive hidden versions count together: their written blocks, less those that the next version still shows. That version's
measurement gets one more count. A bound from the existing counts fails, because they do not tell those blocks from the ones of an older snapshot.

**Tests.** `UsageTest.DataThatOnlyTwoDeletedSnapshotsHoldIsFreed` and `test_data_of_two_deleted_snapshots_is_reclaimed`.
