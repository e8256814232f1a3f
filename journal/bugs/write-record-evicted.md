# A resent write applied again after the eviction of its record

- **Found by:** a model testing the [fix of resent shared writes](shared-write-applied-twice.md).
- **Symptom:** A relay's write to a shared attachment was applied, its reply was lost, and another connection overwrote the block. 200 connections of another relay then sent 256 writes each to other blocks. The resent write applied again, which violates C3. With 40 connections it did not.
- **Cause:** Beyond 16,384 records, `WriteRecordTable::add_record` evicts the oldest, even if its sender has not received the reply. A write without a record counted as not applied.
- **Fix:** The table keeps the highest version that it has evicted. A relay learns the table's version with each connection, marks the requests that may have been applied, and tells the next connection a version that precedes them. If a later record has been evicted, a marked write without a record gets `EIO` and is not applied, unless the record of an earlier request in its slot proves that it never was.
- **Rejected:** Closing the guest's connection makes QEMU send the write as a new one. No order of eviction is safe, because a table cannot tell a disconnected sender from one that has exited.
- **Cost:** One more round trip for each connection to a shared attachment, and one more record in an encoded table of format version 3.
- **Still open:** That `EIO` violates C12. It needs 16,384 records between the [last exchange of the version](false-eviction-of-large-write.md) and the resend.
- **Tests:** `test_resent_write_applies_once_after_writes_of_other_connections`, `ResentWriteTest`, `WriteRecordTableTest`. `test_resent_shared_write_succeeds_after_the_eviction_of_its_record` is an expected failure.
