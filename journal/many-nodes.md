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

## Separate machines

A run on 100 machines and one on 1,000 were made on 2027-01-07. Their raw results and their write-up
were lost before they were committed, so no figure of them is quoted anywhere. The remaining machine
budget did not allow 1,000 again. The runs below, later on the same day at 7eac111, replace them.

| Machines | Closed loop, ops/s | Write p50, p99 at 2,000 ops/s for each gateway |
|---|---|---|
| 30 | 33,622 | 32 ms, 73 ms |
| 120 | 108,825, and 106,524 in a second phase | 43 ms, 173 ms |
