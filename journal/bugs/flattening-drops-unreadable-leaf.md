# A flattening replaced acknowledged writes with the parent's data

**Found by** a model testing the data path, by reading, and shown on real processes. Only unreleased code had the bug.

**Symptom.** One sector was bad, and three storage nodes were down for 12 s during a step of a flattening. Afterwards 1,398
blocks read the parent's older data, with health `ok` and a clean deep check.

**Cause.** A step merges its copies, which have version 1, with the map's oldest run. The scanner covers an unreadable leaf with an
unknown entry at the run's lowest version, which is also 1. The copy won that tie, so the merge saw no unknown entry, and
published the run without the leaf's entries.

**Fix.** An unknown entry wins a tie. The step then fails, and is repeated.

**Tests.** `EntryFlattenerTest.AnInheritedEntryDoesNotHideALostPageOfTheOldestRun`. The reproduction is `soak/unreadable_leaf.py`.
