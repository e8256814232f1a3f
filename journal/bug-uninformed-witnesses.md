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
destroys the fixed hosts looks the same with and without a rollback.

**Rejected.** A replicated list of witnesses protects only from format version 3 on, and is rolled back with the rest.

**What remains.** A rollback of less than a sweep interval passes if every witness that was told boots
after 4 fixed hosts that had all been down.

**Tests.** `RollbackWitnessesTest.NodesThatWereNotToldDoNotConfirmAHistory`,
`RollbackWitnessesTest.FixedWitnessesThatWereDownDoNotConfirmAHistory` and `RollbackWitnessesTest.*ColdStart*`.

**Cost.** After a cold start without 8 or more of those 11 hosts, all groups wait for them, or for `force-quorum`, which detaches
the volumes of the shards that it recovers.
