# Discards hung with 10 storage hosts

- **Found by:** a model testing the gateway.
- **Symptom:** Discards stopped at the gateway's journal budget, although they store nothing.
- **Cause:** The reserve for zeros applied only after a destage had failed for lack of space.
- **Fix:** It applies after any failed destage. Each discard is an entry in the memory of the gateway and of the
  shard, so the reserve stays bounded.
- **First attempt:** A model testing the change showed that one waiting write kept the destage from failing. A destage
  that has run for 5 s now counts too, and a batch that waits for nodes releases its segments.
- **Open:** Discards wait or fail beyond that reserve. Scattered discards carry information that must be stored, and with 10 hosts only the shard's memory
  can store it. Merging adjacent entries does not help them, and a run with fewer than 11 fragments breaks invariant I1. Both were rejected on paper.
- **Test:** `DestageProgressTest.DiscardsNeedNoWriteBufferWithTenHosts`, which fails without the fix.
