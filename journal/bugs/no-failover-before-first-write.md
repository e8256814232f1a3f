# A guest that had not written got no failover in its group

Found by a model testing the clients.

**Symptom.** A guest that had just started or migrated hung if its holder reached no storage node, or was cut from the forwarding member.

| Cause | Fix |
|---|---|
| Until the first write, the relay polls the version. Each reply counted as progress, so the relay kept its connection. | A successful version reply does not count. |
| Only the writer could have a holder replaced, and the writer had exited. | Any client that is not displaced can, while the holder reports that it is isolated from storage, or that the writer has no connection. |

**Rejected.** Accepting every client [has failed before](guest-failover.md): a migration's destination closed the connection of its idle source.

**Cost.** One request a second to the shard leader for each volume whose writer is absent, while a connected relay has not polled for 6 s.
The holder and the shard leader both need this release.

**What remains.** While the holder has a connection of the writer, even a dead one, another URI waits for the link between the members. So does
a client that the holder has no relay connection of, until the holder closes the volume, 30 s after its last connection.

**A failed attempt.** With any client that is not fenced allowed to replace an idle holder, the expected failure passed, and
`MigrationDestinationDoesNotReplaceTheHolderOfItsIdleSource` failed: the move closes the connection of an owner that may be unable to reconnect.

**Tests.** The `RestartedGuest`, `MigratedGuest` and `MigrationDestination` cases of `GroupFailoverTest`.
`test_migration_destination_reads_behind_a_cut_link` is expected to fail.
