# A large resent write got EIO although none of its records was evicted

**Found by** a model testing [the fix of evicted records](write-record-evicted.md), of which it is a regression. That fix
stays, because without it a write applied twice.

**Symptom.** After the table has overflowed, a shared write of 16 MiB that is resent to a restarted gateway gets `EIO`.

**Cause.** Only a record in the request's slot proves that nothing was evicted. Probably the relay sends the slices in slots that
have none.

**Failed attempt.** A record that has replaced an earlier request's now counts as that proof too. That covers the parts of one
request (`TheFirstRecordOfARequestProvesThatNoneWasDropped`), but the reproduction still fails.

**Fix.** The relay learned its base version only when it connected, so evictions from long before the write counted. It now repeats the exchange before
a write if the version is 10 s old. The write is not sent until the reply has arrived.

**Cost.** One round trip every 10 s for each connection that writes a shared volume.

**Test.** `test_unapplied_write_survives_a_gateway_restart_after_earlier_evictions`. Unlike the expected failure that it replaces, it writes 10 s after the previous
exchange: evictions within that time [still give `EIO`](write-record-evicted.md).
