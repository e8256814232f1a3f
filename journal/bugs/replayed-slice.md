# A relay repeated an applied write over a later one

Found by two models testing clients and recorded histories.

**Symptom.** The first slice of a large write was applied, a discard of the same block was acknowledged, and a relay's restart brought the write back.

**Cause.** A relay orders overlapping modifications by slice, but the next one replays whole requests.

**Fix.** The connection's log marks each acknowledged slice before an overlapping one is sent, and a replay skips it. Holding the discard until the
write's reply would block it behind a write that needs the space that it frees. The mark uses an existing field, so the log's layout is unchanged.

**The same mistake elsewhere.** Two connections of one guest could write in turn, and one's resend could follow the other's write, because each reconnected when the
gateway replaced it. A connection's first write now ends the writes of the guest's other connections that have written, and waits for those in progress.
The order of their handshakes does not count: during `guest resize`, the older disk node can reconnect after the newer one has connected.

**Cost.** One store to memory for each write.

**Tests.** `test_applied_slice_is_not_replayed_over_a_later_discard`, `test_two_connections_of_one_guest_do_not_write_in_turn`.
