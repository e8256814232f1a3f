# A holder that reached too few storage nodes kept its volumes

Found by a model testing the clients.

**Symptom.** A group's holder reached the metadata nodes, but too few storage nodes. Its guests waited, although another member could serve them.

**Cause.** It renewed its read lease and answered the relay's probes, which were the only tests of a holder.

**Fix.** When a request has waited for 3 s, the holder pings every node that is up. It is isolated if its
failed links leave fewer than 11 hosts, or if over 3 hosts are missing with them. It then answers the probes of the waiting volumes with `EAGAIN`,
so their relays reconnect, and reports those volumes to their shard leaders. A member that forwards a connection sees the report in its poll, and
tests its own links. After 10 s in which the holder failed and it passed, it moves the attachment to itself. Fencing is unchanged.

Holders do not alternate. Only a member that passes the test takes over, and only from one that fails it and has committed nothing for 8 s.
A busy node answers pings. A report outlives its fault by at most 9 s, so the end of a fault of all members moves nothing.

**Rejected.** The lists of unreachable nodes in the heartbeats lag by minutes on an idle member of a large cluster, so a member could take over
although it has the same fault. A holder that closed its connections would fail clients that do not reconnect, although nobody else may be able to serve them.

**Cost.** During the fault, each affected thread pings all storage nodes every 1 to 4 s. If all members are isolated, waiting relays reconnect and
resend every 10 to 40 s.

**Since [default failover](../default-failover.md).** A relay keeps its connection, and opens a second one through another member. It probes once a
second while requests are outstanding, so reads that succeed no longer hide `EAGAIN`.

**What remains.** Only a member that forwards a connection takes over, so a client without a relay that is connected to the holder itself waits.

**A failed attempt.** An isolated holder closed its direct connections. The client of the expected failure then got `ENOTCONN` instead of waiting, and
`HolderStaysWhileNoMemberReachesTheStorageNodes` failed. NBD does not tell a server whether its client reconnects.

**Tests.** Four cases of `GroupFailoverTest`, and `test_guest_leaves_a_holder_that_reaches_no_storage_node`. Its case without a relay is expected to fail.
