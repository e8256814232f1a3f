# Nodes that were never told confirmed a rollback

**Found by** a model testing the metadata on real processes.

**Symptom.** Of 22 storage hosts, the shard's 11 witnesses booted last after a power loss. The metadata, on old disks,
served zeros for an acknowledged block until they were up.

**Cause.** The selection of witnesses prefers running nodes, also for a confirmation. So the nodes that were asked had
nothing in common with those that were told.

**Fix.** The 11 hosts of the highest rank are told whenever they are up, as in 0.2.0. A confirmation now also waits for
4 of them. While at most 3 had been down, one of these was told. `status` names them, and `force-quorum` gives them up.
A draining disk that is down is not among the 11.

**Failed attempts.** The first fix waited for 4 of them without a limit. A model testing it stopped 8 of 24 hosts for good,
and no command could end the stall after a cold start. The second added the limit, but waited for only one. A model
testing the recovery then read a stale block, because that one had been down during the lost write. The third waited for 4,
for 10 minutes under each leader, and then let a rollback pass. No limit is safe: to the running nodes, a power loss that
destroys the fixed hosts looks the same with and without a rollback. The fourth asked every storage node, and waited for all
but 3. The stale read of the 22 hosts then waited, but so did a cold start on current disks with 15 of them running.

**Rejected.** A replicated list of witnesses protects only from format version 3 on, and is rolled back with the rest.

**What remains.** A rollback of less than a sweep interval passes if every witness that was told boots
after 4 fixed hosts that had all been down. No protocol detects it and keeps two promises: a write needs only 11 usable
hosts, and a cold start only 8 witnesses. Let C be 8 hosts with which a cold start must succeed, and W be 11 others.

| Run | Events |
|---|---|
| 1 | C stops. The metadata disks are copied. A write is acknowledged with W. Everything stops. C and the copies start. |
| 2 | C stops. Everything stops at the time of the copy. C and the metadata nodes start. |

Every running node has the same disk in both runs. Run 2 must serve, so run 1 does. This holds for any choice of
witnesses and anything that they store: each set that acknowledges must overlap each set that confirms.
With N hosts, that means one of these:

| Rule | What it gives up |
|---|---|
| A cold start waits for N - 10 hosts, if all 11 of a write are told. For a discard, which may reach one host, it waits for all. | After a power loss without any old disk, one rack that stays down, or one host, stops all volumes until `force-quorum` detaches them. |
| A change waits for 8 of the 11 fixed hosts. | Four failed hosts of 600 stop a shard's writes. |

Both turn a fault within the fault model into an outage, to detect one outside it. A logged witness set with quorums of 7 and 8 was
built too (commit 5ad4cf87). Its model passed, but it is the second rule: five failed witnesses stopped a group's writes, and discards waited
for seven. The run needs more than three old metadata disks and more than three failed storage hosts, so it is a limit of the manual's fault model.

Since a discard also [waits for 4 witnesses](unwitnessed-commit.md), the run needs at least 12 hosts: with 11, any 4 overlap any 8.

**Tests.** `RollbackWitnessesTest.NodesThatWereNotToldDoNotConfirmAHistory`,
`RollbackWitnessesTest.FixedWitnessesThatWereDownDoNotConfirmAHistory` and `RollbackWitnessesTest.*ColdStart*`.
`RollbackWitnessesTest.ARollbackIsDetectedOnlyOnceAWitnessOfTheLostWriteStarts` and, for a discard, `test_unwitnessed_rollback.py` show the limit.

**Cost.** After a cold start without 8 or more of those 11 hosts, all groups wait for them, or for `force-quorum`, which detaches
the volumes of the shards that it recovers.
