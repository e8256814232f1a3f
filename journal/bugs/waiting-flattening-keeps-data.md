# A flattening that waited for space kept a cluster full

Found by a model testing the core. After the whole clone was discarded and its snapshot deleted, nothing was freed, and writes got `ENOSPC`.

**Cause.** A flattening retains the version at which it started, and counted what that version inherits. It thus waited for the space that it held.

**Fix.** Every failed job moves the flattening to the oldest version that is still held, as [one with a lost block](inherited-loss.md) did.
The job says whether that has an effect, so the retries of idle clones log no command.

**Test.** `ConcurrentFlattenTest.OneThatWaitsForSpaceRetainsNoDiscardedData`.

**Cost.** While a flattening of a busy volume waits, each retry releases a version, which makes its ranges due for compaction.

**What remains.** The edit needs format version 3, because a replica of 0.2.0 would take it for the end of the flattening.
