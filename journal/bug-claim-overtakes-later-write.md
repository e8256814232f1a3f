# A relay's delayed first write replaced a later one

Found by models testing the clients.

**Symptom.** A destination's first write was delayed, the source was resumed and wrote, and the delayed write then replaced that data.

**Cause.** Each uncertainty in the order of the two writes favoured the claim. Now each favours the refusal.

| Uncertainty | Before | Now |
|---|---|---|
| The relay's clock rate | The age minus 10% | The age plus 0.1% |
| The claim's time in transit | Up to 2 s were ignored. | It counts from the preceding version query. |
| Writes before the gateway opened the volume | Ignored | Each shard replica records when it applied the last commit. |
| A paused or restarted relay | An age of 0 | The age counts from before the fault. |
| A busy writer | 2 s of its writes were overtaken. | 0.5 s |

Those bounds alone would refuse valid migrations after any long outage. So the relay polls and stores the map's version until its first
write, and an unchanged version needs no clock. A repeated claim of the writing client is judged as of the last overtaken write, so a lost
reply does not leave the volume without a writer.

**Rejected.** A wall-clock time in each commit would survive restarts, but make safety depend on clock steps. A margin of 10% would
refuse most migrations whose switchover falls into a partition.

**Cost.** One request a second for each guest that has not written. A valid first write gets `EPERM` if the source wrote after the relay's last
poll, and one of these delays it: a pause or restart of the relay, a restart of both the gateway and the shard's leader, or an outage
1,000 times longer than the interval between the two writes.

**What remains.** Any takeover from a busy writer overtakes some of its writes, so the 0.5 s cannot be 0. A pause of the relay under 2 s is
not detected. Clock rates that differ by over 0.1% shift the comparison by the excess. A restarted relay that has the writer
takes another guest's resent first write for a new one. Refusing it failed `test_displaced_guests_stay_displaced_across_relay_restarts`, in
which a valid takeover has the same requests.

**Tests.** `RelayClaimTest`, `test_delayed_writes.py`, `test_replaced_relay.py`.
