# Costs that grow with the number of nodes

## Problem

Every earlier run had at most 25 machines. Reading the code for products of two sizes found the first
five rows below, before any large run. They are calculations for 1,350 storage nodes, 70 shards and
350 gateway threads, workers and metadata nodes, unless they say otherwise. Their fixes were measured
only together, except for the copysets.

| Cost | Before | Change |
|---|---|---|
| View polls | Under load, small disks change their space every second. Each poll then returns every node: about 40 MB/s from one leader. Each poll also returned all shards. | At most 64 space updates a second, oldest first. Shards only when the replicated state has changed. |
| Connections | Each chunk drew a new copyset, so each writer kept a connection to each node. | A thread writes to 4 copysets. It replaces one after 5 minutes, when an eighth of its free space is gone, or when it has fewer than 11 usable nodes. |
| Orphan sweeps | Each node asked each shard every 10 s. At 4 PB, each node sent 5,000 names a second without pause. | A pass that finds nothing is followed by a pause of 1 s for each of its requests. New fragments are still checked after 5 s. |
| Reconciliation | Each node made each shard scan all chunks every 30 minutes. | One more minute for each page of the listing. |
| Deriving copysets | Measured: 20 ms for 1,000 nodes, and 1,027 ms for 7,200, in the event loop of every writer. | An ordered set, and passes that end early: 1.7 ms and 15 ms. |

Options that were rejected on paper:

- Gossip or a tree of relays for the view. With the rate limit, the leader's work is already linear.
- Dropping space from the view, and relying on write responses. A writer would never learn that a
  node which it avoids has become empty.
- Replacing a copyset whenever a random one is emptier. All writers would converge on a new rack.

The price: a lone thread uses at most 64 nodes at a time, the view's space can be 21 s old with 1,350
nodes, and at 4 PB a deletion that a node missed can wait for about 20 minutes.

## TLS handshakes

1,012 processes took 44 to 51 s to start on 8 cores, and the first election alone took 21 s. The profile
of a gateway showed generic big-number code. My first guess was that Debian's static `libcrypto.a`
lacks assembly, and a microbenchmark refuted it: 51 us to sign, 122 us to verify. The key exchange used
P-384, which the host's OpenSSL configuration lists first. Caldera now has its own order of the same
four groups, with X25519 first. A client's handshake fell from 4.6 ms to 1.7 ms of CPU, and the start
to 15 s.

## Making a million orphans

The design resists it. Writers avoid a flapping rack, and hedges are limited to 2% of the batches.

| Flap: down, up | Load | Orphans a second |
|---|---|---|
| 1 s, 1 s | 10,000 ops/s with a write buffer of 64 MiB, which overloaded the gateway | About 1,000 |
| 2 s, 2 s | 5,000 ops/s | About 350 |
| 10 s, 20 s | 10,000 ops/s | About 600 |

The first run ended after more than 525,000 orphans with a bug of the script: it divided by the capacity
in a `status` that no metadata leader had answered. That run also had a longest write of 13.5 s. With 2,000
volumes on 64 MiB, a destage writes only a few blocks, and each finished destage wakes every waiting
write. That backlog is an overload, so the default is now the last row with 512 MiB.

At 7eac111 the last row gave about 1,900 a second, and reached 1,060,228 in 554 s. The cores were
overloaded by other work (load average about 100), which probably made more appends late. The longest
writes of that run, 11 s and 6 s, were not investigated: they need a run on idle cores.

## Separate machines

A run on 100 machines and one on 1,000 were made on 2027-01-07. Their raw results and their write-up
were lost before they were committed, so no figure of them is quoted anywhere. The remaining machine
budget did not allow 1,000 again. The runs below, later on the same day at 7eac111, replace them.

| Machines | Closed loop, ops/s | For each machine | Mean `journal_append` | Mean `storage_append` | Mean `raft_commit` |
|---|---|---|---|---|---|
| 30 | 33,622 | 1,121 | 36 ms | 2.0 ms | 4.7 ms |
| 120 | 108,825, then 106,524 | 907, 888 | 52 ms | 3.7 ms | 6.8 ms |
| 480 | 401,802 | 837 | The gateways did not answer `top` | 3.9 ms | 10.0 ms |

[docs/scale.md](../docs/scale.md#many-machines) has the setup and the faults. The three runs took 179
core-hours, of which starting the 480 machines took 44. No answer was wrong, and no server code was changed.

### Findings

- **The rig limits the rate.** At the peak on 480 machines, the machines were busy for 766 us of each
  operation, and the servers for 256 of those. A node finishes an append in 4 ms, and a gateway waits 36 to
  52 ms for the slowest of 11, so most of that time is spent outside the node.
- **Most of the loss comes between 30 and 120 machines.** My guess is that a batch meets a slower slowest
  machine among more of them, and that random copysets load the nodes unevenly. It was not tested.
- **Idle network paths are slow on this rig.** Above 256 machines, the first packet to a peer after 30 s
  of silence can take seconds. That may explain the next three items, but no experiment separated it from
  the product's own behaviour.
- **Timeouts of the monitoring commands were short.** `top` waited 1 s, and missed 338 of 928 nodes at the
  peak. `status` waited 3 s whatever `--timeout` said, and then reported `unavailable` and advised starting
  metadata nodes that were running. Those 3 s covered four consecutive queries, and the group client
  abandoned each attempt after 1 s, six times, so a larger total alone would not have waited for a slow
  leader. Longer attempts would have waited for each paused replica in turn. Now each query has 5 s or
  `--timeout`, is repeated when its connection fails, and goes to all replicas after 0.5 s. The cost is
  that a lost quorum takes 5 s to report. This was tested with simulated delays and paused processes,
  not on 480 machines.
- **The first 8 s of the fault run had a write p99 of 2 to 3 s.** They followed a minute without load,
  and began with a snapshot of all volumes, which took 2 to 3 s. The table in the docs starts after them.
- **A process for each snapshot is a slow check.** `check-snapshot` runs `volume export`, four at a time
  for each gateway. Eighty exports took 25 to 39 s on 30 machines. On 480, only 4 of 128 generators finished
  them in 125 s, and a concurrent `check` exceeded its 60 s. I first blamed the leader of the cluster group,
  but none of its seven nodes used more than 37% of a core. A second pass, of every 40th volume, finished.
  One `snapshot attach` on the local gateway, as in `bench/midnight`, would be the better check.
- **The restarted gateway needed 30 s to catch up**, against 7 s on 30 machines. It had a backlog of 9 s,
  cold caches, and also the recorded load of eight checkers.
- **Generators start up to 24 s apart**, because each opens its 320 volumes one after another. The sum of
  their own rates could therefore count time in which others were idle, so the report now also gives the
  rate over the seconds that all share. The two differed by at most 3.5%.
- **The write p99 did not return to its first value.** It rose from 136 ms to about 200 ms around the
  snapshots, and stayed there through the faults. The ratios in the docs include this drift.
