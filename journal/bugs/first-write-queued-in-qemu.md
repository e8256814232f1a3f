# A first write that waited in QEMU replaced a later one

**Closed** by the [ownership lock](../relay-restarts.md): see `test_first_write_behind_reads_during_a_cut`.
The rest describes release 0.3.0.

Found by a model testing the clients.

**Symptom.** A migration's destination was cut from the gateway, and issued 16 reads and its first write. The resumed source wrote the
block 3 s later. When the link returned, the older write replaced that one, and displaced the source. With 15 reads it was refused.

**Cause.** QEMU sends at most 16 requests at once. The write reached the relay only after the first reply, and was dated by its arrival.

**Fix.** From the arrival of a 16th pending read until 2 s after fewer are pending, `RequestClock` dates a write by that arrival.

**A failed attempt.** A model testing the fix found two faults in its first version. It counted only started reads, of which fewer than 16 fit
if they are large. It also carried the date from one burst of reads to the next for 2 s, which refused a valid writer. The clock now counts
headers, and carries the date only if the queue refills within 100 ms of a reply.

**Cost.** A client that keeps 16 reads pending while another one writes gets `EPERM` for its first write. A migration's destination
starts to read only after the source has stopped. This stays open: neither the depth of QEMU's queue nor a request's time in it reaches the relay, so
any later date could accept an older write. `test_first_write_succeeds_after_pending_reads[16]` is the expected failure.

**Tests.** `test_first_write_that_qemu_queued_behind_reads`, `RequestClockTest`.
