# A large resent write got EIO although none of its records was evicted

**Found by** a model testing [the fix of evicted records](bug-write-record-evicted.md), of which it was a regression.

**Symptom.** After the table had overflowed, a shared write of 16 MiB that was resent to a restarted gateway got `EIO`.

**Cause.** Only the record of an earlier request in the slot proved that nothing was evicted, and the first slice removed it.

**Fix.** A record that has removed such a one is the first of its request, and so is the same proof for as long as it stays.

**Test.** `WriteRecordTableTest.TheFirstRecordOfARequestProvesThatNoneWasDropped`.
