# Nodes that were never told confirmed a rollback

**Found by** a model testing the metadata on real processes.

**Symptom.** Of 22 storage hosts, the shard's 11 witnesses booted last after a power loss. The metadata, on old disks,
served zeros for an acknowledged block until they were up.

**Cause.** The selection of witnesses prefers running nodes, also for a confirmation. So the nodes that were asked had
nothing in common with those that were told.

**Fix.** The 11 hosts of the highest rank are told whenever they are up, as in 0.2.0. A confirmation now also needs 4 of
them. While at most 3 had been down, one of these was told. A disk that the operator has given up is not awaited.

**Rejected.** A replicated list of witnesses protects only from format version 3 on, and is rolled back with the rest.
Requiring 8 of the fixed 11 would stop a cluster that loses one rack in a power loss.

**Test.** `RollbackWitnessesTest.NodesThatWereNotToldDoNotConfirmAHistory`.

**Cost.** After a cold start, a group waits while 8 or more of those 11 hosts are down, however many others run.
