# A relay's retry after `ENOSPC` applies a part of a shared write twice (open)

- **Found by:** a model testing the [fix of resent shared writes](bug-shared-write-applied-twice.md).
- **Symptom:** In a full cluster, the partial first block of an unaligned write commits, and its whole blocks get `ENOSPC`. Another connection reads that block and discards it. After the relay's retry, the block has the written data again, which violates C3.
- **Cause:** From reading the code: each retry of `send_until_space_suffices` gets a new cookie, so it does not match the record of the applied part.
- **Fix:** Not attempted yet. All retries of a request should keep its cookie and slot.
- **Test:** `test_retry_after_enospc_does_not_apply_a_partial_block_twice`, an expected failure.
