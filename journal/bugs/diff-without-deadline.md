# Abandoned `diff` requests blocked a node's API during a storage outage

Found by a model testing volume management (volumes 7).

**Cause.** A comparison of two maps waited for their pages without a deadline, and kept one of 16 slots meanwhile.

**Fix.** It fails after the request's timeout without progress, as an export does. A fixed deadline would fail the long diffs of large volumes.

**Test.** `test_abandoned_diff_requests_do_not_block_the_api`.
