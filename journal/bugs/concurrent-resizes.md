# Concurrent resizes lost a volume's first write

**Found by** a model testing the data path on real processes.

**Symptom.** The commit of a new volume's first write was unanswered while several `volume resize` commands overlapped. The write was
acknowledged, and read as zeros.

**Cause.** The leader decided each widening of the range on its applied state, and the command infers its direction. A widening that
applied after a larger one was thus a narrowing, which raised the empty map from version 0 to 1. The gateway took that version as
proof of its commit. An intended narrowing needs data, so it never changes the version.

**Fix.** A leader decides a widening only after the previous one has applied.

**Test.** `RangeSizingTest.ConcurrentResizesKeepAnUnansweredFirstWrite`.
