# A relay's delayed first write replaced a later one

**Closed** by the [ownership lock](../relay-restarts.md): see `test_write_of_an_exited_destination_is_dropped`.
The rest describes release 0.3.0.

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

**Regressions.** That version refused valid migrations, and still missed some stale writes.

| Case | Cause | Fix |
|---|---|---|
| The gateway and all metadata nodes restart, or a long outage follows the source's last write closely. | The relay's version was up to 1 s old. | The query stays open until the version changes. Its reply has the age of the last write, so one that arrives just after the guest's write still counts. |
| The relay pauses before the switchover, or for under 2 s. | Only a pause of 2 s counted, and then for all writes of the next 2 s. | `RequestClock` ticks every 25 ms, and backdates only the writes of the two ticks after a late one. |
| The relay restarts. | QEMU reconnects only for a request, so a new write looked like a resent one. It was always refused, or always accepted if the relay also had the writer. | QEMU closes its dead socket when it has a request. The relay stores that socket's inode number, and the next relay watches it with `sock_diag`. The write's age counts from the last time at which it was open. |

Two alternatives were rejected for the restart. A bound from QEMU's reconnection backoff fails for a stopped process, and for any other
client. A second process that holds the guests' sockets dies with the relay's control group.

**Cost.** Until its guest's first write, a relay wakes 40 times a second. While another client writes, it also sends up to 100 queries a second,
and rewrites its file 5 times.

**What remains.** Any takeover from a busy writer overtakes some of its writes, so the 0.5 s cannot be 0. A pause of the relay under 50 ms is
not detected. Clock rates that differ by over 0.1% shift the comparison by the excess.

A valid first write is refused if it is issued while the relay is down or paused, and the source has also written in that time: nothing records
their order. After a restart, the same holds for a guest that is stopped by a signal, or is in another network namespace.

A libvirt domain reconnects while an error pauses it, and then looks idle. After one restart of the relay, the write that follows `virsh resume` is
refused. After a second one, it counts as new (`known_issues/test_libvirt_domain.py`).

A claim within the 0.5 s displaces the source even if its guest has exited. The relay drops that guest's write, unless it has received `DISC`
(`known_issues/test_delayed_claim.py`).

**Tests.** `RelayClaimTest`, `DelayedWriteCompletesAMigrationIfTheSourceStaysStopped`, `test_delayed_writes.py`, `test_replaced_relay.py`,
`test_migration_faults.py`.
