# A control plane for 7,650 nodes

## Problem

No run had more than 1,950 nodes, and several mechanisms grew with pairs of nodes. The figures here are from one machine, with
hosts of 12 storage processes, disks in RAM, 20 metadata nodes, 20 shards, 8 gateways and 4 workers. Other work kept its 32 cores at a load
average of 35 before the changes and of 130 after them, so **counts compare, and times are only upper bounds**. Each is one run.

| | 312 disks, before | 1,212 disks, before | 1,212 disks, after |
|---|---|---|---|
| Connections of 8 restarted gateways until `safe-to-stop` answers | 2,530 | 9,752 | 2,242 |
| That time | 8.6 s | 26 s | 10 s |
| `top`, which measures for 2 s | 2.5 s | 3.4 s, and 12 s at the higher load | 2.4 s |
| `status` | 0.12 s | 1.4 s | 0.2 to 0.35 s |
| `check` without data | 0.5 s | 1.1 s | 7 to 12 s, with 1.9 s of CPU |
| Metadata CPU while the disks join | 4.0 s | 21 s | 16 and 27 s |
| Metadata CPU and messages while all disks restart | 19 s, 171,000 | 82 s, 561,000 | 105 s, 821,000 in a phase four times as long |

Nothing in `status` changed, so its 1.4 s were noise. The last two rows show no gain: at this size they are TLS handshakes and
wakeups, and the changes below pace those rather than remove them.

## Changes

| Mechanism | Cost at 7,650 nodes, by calculation | Change |
|---|---|---|
| First round of link probes | 1.4 million handshakes, and 144 s until maintenance is allowed | One node of each host, and at least 256 nodes: 120,000 and 12 s. A failure probes the rest of that host. |
| A gateway with a request that is 3 s old pings every node, each second | 1.4 million handshakes whenever all gateways stall, as in a slow election | A fixed sample of 64 nodes, and up to 64 suspects |
| A storage node learns its retry jitter from its first view | 290,000 requests a second to replicas without a leader | After 2 s without an answer, the jitter grows with the waiting time. |
| A restarted node sweeps all shards at once, and reconnects to a slow leader | 430,000 handshakes at once, repeated after each timeout | Above 100 nodes it calls one shard at a time, on the control lane and with jitter. |
| Its later comparisons and sweeps | A wave of 430,000 handshakes at 90, 210 and 450 s, and 120 a second at each leader | The intervals grow with the jitter and the shard count: about 40 a second for each of the two. |
| The self-test asks the next replica after 200 ms | Up to 14 handshakes for each node, when the replicas are slow from handshakes | The delay includes the jitter. |
| Each batch of registrations makes the leader copy all records, and send all layouts to every node | 7,200 copies for each batch | The state machine lists the changed nodes. |
| A new leader builds the view for each of 520 clients | About 2 s of CPU | One encoding for each 250 ms |
| A shard's leader examines all nodes every 100 ms | Milliseconds on its commit thread | Only after a view that has changed a node |
| `top` connects to every node from one thread | 8 s | The cluster group's replicas sample the storage nodes, over the connections of the self-test. |

Only the first and last rows were measured by themselves. The others are covered by `large_cluster_test.cc`, which bounds the connections of
the second row and the messages of the third.

A first version of the growing jitter had no delay of 2 s. It spread the registrations of a new cluster of 14 nodes, and failed two tests
that use the cluster at once. A third test showed that a node which joins could wait two rounds for its first probe, so a
new node now restarts the round.

[many-shards.md](many-shards.md) rejected a relay for `top`, because it moves handshakes to metadata nodes. The replicas turned out to have
those connections already.

## Not changed

| Suspicion | Finding |
|---|---|
| One thread takes all heartbeats | The leader used 7 to 10% of a core with 1,250 nodes, half of it in the kernel, and no function of Caldera had 2% of that. The busiest other metadata node used half as much. That extrapolates to 0.3 to 0.6 cores. One heartbeat for each host would need an agent on it, whose failure would look like that of 12 disks. |
| Every node connects to all seven replicas | 550 empty messages a second for each replica. Without them a failover [took over 20 s](cluster-failover.md). |
| Free space can be 112 s stale | Only if all 7,200 disks change by 1/256 of their size, or 1/32 of their free space, within that time. At the sizing's write rate a disk needs most of an hour. Writers also get a node's space with each reply. |
| Message sizes | A view has about 0.6 MB, and the limit is 64 MiB. |
| A restart of all nodes | Still one handshake and one log entry for each node and shard: 3.4 ms of metadata CPU, or 25 s for each shard's replicas. Nodes serve meanwhile. |
| Each node's listing scans the shard | About 10 ms for 1.36 million chunks, one page in each loop iteration, so 75 s for 7,200 nodes. Sharing one scan among the waiting nodes was not built. |
| `check` | One handshake for each node from one thread, and one listing for each node and shard. |

## A full index

`bench/micro/store_restart` opened a sparse disk of 16 TB with 310,000 chunk fragments in 0.9, 2.2 and 1.7 s at a load average of
117, with 0.5 to 0.8 s of CPU. It read 36 MiB, and its peak resident memory was 79 MiB, against 22 MiB for the empty disk. The
fragments had one row and one extent each, the file was in RAM, and the log held no journal segments. A node under load also replays
its log, which can be 32 times as large as its checkpoint.

## A restart by racks

`cluster restart` took 57 s for three racks of 50 nodes among 1,250, without guests' load, or 8 minutes for 25 racks if the processes start at once.
About 10 s of each rack are waits for heartbeats and views, which do not grow above 1,100 nodes.
