# Records of answered writes evict the record of an unanswered one (open)

- **Found by:** a model testing the [fix of resent shared writes](bug-shared-write-applied-twice.md).
- **Symptom:** A relay's write to a shared attachment is applied, its reply is lost, and another connection overwrites the block. 200 connections of another relay then send 256 writes each to other blocks. The resent write applies again, which violates C3. With 40 connections it does not.
- **Cause:** From reading the code: beyond 16,384 records, `WriteRecordTable::add_record` evicts the oldest, even if its sender has not received the reply. A write without a record counts as not applied.
- **Fix:** Not attempted yet.
- **Test:** `test_resent_write_applies_once_after_writes_of_other_connections[200]`, an expected failure.
