# The attempts of waiting writes fill a small cluster (open)

**Found by** a model that tested stalled writes on real processes.

**Symptom.** 11 hosts of 128 MiB were 40% full, and the link from a gateway to one of them reset each connection at its first packet over 1,500 bytes.
With waiting writes of 128 KiB on 4 volumes, or of 1 MiB on 16, `writable_bytes` fell from 520 MiB to 0 within 8 s, and then oscillated. The writes of another
gateway took up to 4.4 s. With 16 volumes, overwrites got `ENOSPC` in 2 of 3 runs instead of waiting. A link that was cut, or that dropped large packets, caused neither.

**Cause.** The probe of a suspect is an empty `Verify`, which passes, so each retry uses the node again and fails at once. `DirectWriter` retries every 100 ms,
and `JournalWriter` every 250 ms. Each attempt leaves up to 10 fragments for several seconds. Only attempts that hang get a growing delay.

**Fix.** None was tried. A candidate is the padded probe of `ping_storage_node`, or a delay that grows with the bytes of the failed attempts.

**Test.** `tests/integration/known_issues/test_retries_fill_disks.py`, an expected failure.
