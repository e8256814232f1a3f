# A relay's retry after `ENOSPC` applied a part of a shared write twice

- **Found by:** a model testing the [fix of resent shared writes](shared-write-applied-twice.md).
- **Symptom:** In a full cluster, the partial first block of an unaligned write commits, and its whole blocks get `ENOSPC`. Another connection reads that block and discards it. After the relay's retry, the block has the written data again, which violates C3.
- **Cause:** Each retry of `send_until_space_suffices` got a new cookie, so it did not match the record of the applied part.
- **Fix:** `ReconnectingClient::call` performs the retries, with one cookie. A request that may have been applied also keeps its order among the guest's overlapping modifications, as after a lost connection, because an unshared attachment has no records.
- **Cost:** In a full cluster, a guest's discard waits for its own overlapping write if that write has several parts or has been resent.
- **Test:** `test_retry_after_enospc_does_not_apply_a_partial_block_twice`.
