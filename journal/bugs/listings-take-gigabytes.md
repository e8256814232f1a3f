# Concurrent API listings took gigabytes on a metadata node

Found by a model following earlier reports (reports 6).

**Cause.** Each of up to 16 requests built a row for every snapshot of the cluster, whatever its `limit`.

**Fix.** One such listing runs at a time. The others wait without a slot, within their timeout. The API has one thread, so they lose little.
That alone still took 147 MiB in the test, because freed memory stays resident for 10 s. So a page of usage also drops the rows behind it as they arrive.

**Test.** `test_concurrent_listings_have_bounded_memory`.
