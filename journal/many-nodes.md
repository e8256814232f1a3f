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
writes of that run, 11 s and 6 s, did not recur with 250 nodes and 1,000 volumes on 16 idle cores. A lost
rack gave 154 ms before the changes under "Failover" and 153 ms after them, and two flaps gave 124 and 685 ms.
The last is the length of an election, and the paused rack has a metadata node, but I did not check that it led.

An idle node has 19.5 MiB resident, of which 13 are code. Linking with `--gc-sections`, `--icf=safe` and
packed relocations gave 18.6 MiB, still above the target of 16, and was not kept.

## 30 to 480 machines

A run on 100 machines and one on 1,000 were made on 2027-01-07. Their raw results and their write-up
were lost before they were committed, so no figure of them is quoted anywhere.
The smaller runs below, later on the same day at 7eac111, replace them.

| Machines | Closed loop, ops/s | For each machine | Mean `journal_append` | Mean `storage_append` | Mean `raft_commit` |
|---|---|---|---|---|---|
| 30 | 33,622 | 1,121 | 36 ms | 2.0 ms | 4.7 ms |
| 120 | 108,825, then 106,524 | 907, 888 | 52 ms | 3.7 ms | 6.8 ms |
| 480 | 401,802 | 837 | The gateways did not answer `top` | 3.9 ms | 10.0 ms |

Of every 30 machines, 14 ran storage nodes, 8 a gateway with 320 volumes at queue depth 1, 7 a metadata
node and 1 a worker. On 480, a snapshot of 40,984 volumes took 1.10 s, its deletion 1 to 2 s, a partitioned
rack stalled writes for 5.3 s, and a gateway's outage of 9 s delayed writes by 23 s. Recorded histories of
364,559 requests and 1,312 checked snapshots were right. The three runs took 179 core-hours.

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

## Failover

The stalls of the 480 machines did not reproduce on 32 with the same server code: a partitioned leader cost
0.88 s, and a gateway's outage of 9 s delayed writes by 12.4 s. So I added 20 to 40 ms to each round trip,
which made an ordinary write take 145 ms. In all runs below, a temporary patch logged each stage over 0.5 s.

| Problem | Change |
|---|---|
| A commit alternated between the silent leader and followers that still named it, and its timeout doubled after six attempts. Destages waited 1 s for each attempt. | c0d7ba0: the attempt stays in flight, and the other replicas are asked every 50 ms. A success moves all calls to that replica. |
| A hedge avoided the late nodes, but covered every rack, including theirs. | 839933c: the rack of a suspect ranks last. |
| The first change moved the timing of a unit test, which then showed that a leadership transfer waits up to 20 ms for a lazy follower. | aaf48c0: the target is eager. |

| Six partitions of a rack, on 32 machines | Before | After all three |
|---|---|---|
| Longest write of the five that hit a shard's leader, s | 1.04, 1.45, 1.87, 1.11, 1.33 | 1.10, 1.24, 1.24, 1.27, 1.17 |
| Longest commit, and longest destage (mostly the first change) | 1.21 s, 2.08 s | 1.14 s, 1.42 s |
| Journal appends over 0.5 s (mostly the second) | 9 | 2 |

The worst case fell, and the typical one did not: it is the election timeout of 0.6 to 0.9 s.

**A restarted gateway was not improved.** Its generator offers 2,000 operations a second throughout, so an
outage of 10 s leaves 20,000, at a peak rate of about 6,000. The first destages also read their blocks back from
the journal, and took up to 7.2 s. Writes were under 1 s again 5 s after the restart on 32 machines, 8 and 15 s
on 100, and 12 s on 1,000.

## Snapshots of many shards

`run_staggered` gave each shard 0.5 s divided by their number. With 64 shards no call finishes in 8 ms, so
the command always took the whole 0.5 s, after three view loads, a handshake with each leader and a search.
Now shards without a common node share a round (6872cbd), which its fastest shard paces (40d8c78). On 100
machines, a snapshot took 0.26 to 0.33 s with 13 shards and the first change, and 0.18 to 0.26 s with 6 shards and
both. The gain with 60 shards is unknown, because the overload below hid it.

## 100 and 1,000 machines

Both ran 40d8c78 on 2027-01-08. [scale-of-0.1.0.md](scale-of-0.1.0.md#many-machines) has the setup and the faults.
The 1,000 machines took 594 core-hours, of which their start took 184, and all smaller runs took 36.

| Machines: storage, gateway, metadata | Load | ops/s | Write p50, p99, worst p99, maximum, ms | Busy us for each operation, whole machines |
|---|---|---|---|---|
| 32: 15, 6, 7, earlier code | Queue depth 2, 8, 32 | 39,537, 46,082, 59,353 | p50: 66, 220, 751 | 379, 318, 258 |
| 100: 46, 26, 22, earlier code | Queue depth 2, 32 | 121,165, 168,731 | p50: 91, 1,099 | 483, 339 |
| 100: 49, 30, 16 | 2,000 for each gateway | 59,920 | 29, 111, 273, 411 | 889 |
| | Queue depth 2 | 128,762 | 86, 172, 218, 290 | 461 |
| | Queue depth 32 | 186,214 | 1,023, 1,376, 2,013, 2,147 | 316 |
| 1,000: 490, 300, 160 | 2,000 for each gateway | 599,895 | 84, 1,011, 4,563, 5,341 | 906 |
| | Queue depth 2 | 882,797 | 123, 281, 1,007, 4,351 | 614 |
| | Queue depth 32 | 1,491,703 | 1,309, 1,845, 4,027, 4,118 | 381 |
| | 2,000, with faults | 599,918 | 133, 545, 14,898, 18,351 | 947 |
| | 2,000 for 55 s, on 297 gateways, while commands failed | 594,079 | 161, 2,617, 23,622, 26,387 | |

- The sums of the generators' own peak rates are 182,563 and 1,452,664, which is 79.6% instead of 80.1%.
- **Idle network paths were a wrong guess**, at least for single connections. Under load on 1,000 machines,
  608 first TCP connections took 35 ms at the median and 223 ms at most, and second ones 2.4 and 27 ms.
- By the last phase, the rig reported missing links on nine machines, three of them the unfinished generators.
  I do not know when those began, so the long writes of single gateways have no established cause. Shards also
  changed their leader about 50 times around the fault phase, far more than the four partitions explain.
- Partitions were planned for 12 s, but took tens of seconds to reach 1,000 machines, and their real times were
  not recorded. One metadata node was also restarted during the third, to install the limits below.
- `metadata rebalance` left four shards with three replicas in each of two racks. That survives a rack, but
  not a rack and one more node. 3f97cbe fixes it with a unit test.

### Overload of the cluster group

| Time | Observation |
|---|---|
| Start | 14 terms in 45 s |
| Creation and attachment of the volumes, from 300 processes | 7 terms in 15 s |
| Idle | The leader's process used 10% of a core, and its machine 64%. |
| Fault phase | A new leader every few seconds, up to term 187. That continued for 55 s after the load ended. A follower had 4,200 connections. |
| After the limits below were put on the seven nodes, without load | Five terms in 160 s, at the times of restarts and of the return to the preferred leader |
| The last of these returns | The new leader marked 694 storage nodes as down. |
| Then 4 minutes, with up to 300 `snapshot attach` processes | None of nine commands got an answer, and no `check-snapshot` finished. The metadata logs of this time were not collected. |

My reading is a congestion collapse. A new leader gets 1,950 TLS handshakes at once, and 480 requests for a
view of 1,470 nodes, because deltas do not cross terms. It handles them before its heartbeats, and is replaced.
Clients give up after 1 s, close the connection after 1.5 s, and retry within 50 ms, so the load does not fall.
Each command also loads the whole view, whether it needs storage nodes or not.

I tried two limits during the run: four accepted connections in each loop iteration (2d2f24c), and 24 view
reloads in 250 ms (e0914c7). The elections stopped once a node with them led, but the group still became
unavailable, and a slower accept queue may even hand the server connections that their clients have abandoned.

The repeated elections reproduce on one machine. I started 490 storage nodes, pinned all seven metadata nodes
to one core beside some busy loops, terminated the leader, and ran many `volume list --timeout 25` at once.
Term 2 is the minimum.

| Busy loops, commands | Without the limits | With both |
|---|---|---|
| 12, 150 (two runs) | Terms 5 and 7. All finished, in 7.9 and 10.3 s. | Terms 2 and 2. All finished, in 6.0 and 6.6 s. |
| 30, 300 (one run) | Term 3. All failed. | Term 7. 287 failed. |

### Retry jitter

The limits protect the leader's heartbeats, but do not lower the load. By calculation, 1,950 nodes that retry
every 50 ms send 39,000 requests a second, and each connects to all seven replicas. Since 0544b59 the view
carries a jitter of 2 ms for each node above 100, and at most 2 s. A retry waits for a random part of it, and
each timeout grows by it. The price is that a silent node is reported down after up to 9 s, not 3. Writers
do not wait for that.

The same experiment with 925 nodes and a killed leader. Each cell has two runs, side by side with the other column.

| Busy loops, commands | Before: failed commands | With the jitter and both limits |
|---|---|---|
| 12, 20 (one run) | None, in 1.4 s | None, in 1.5 s |
| 12, 150 | 150 and 142 | **None**, in 9.0 and 8.7 s |
| 17, 100 | 100 and 96 | 2 and none |
| 25, 100 (one run) | 100 | 89 |
| 40, 20 (one run) | 20 | 20 |

So the collapse needs more overload than it did, but it remains. With 4% of a core, the handshakes
alone outlast their timeout of 4 s. The runs with 17 loops still had four or five elections.

Not tried at that time: no storage nodes in the view of most commands, views that stay valid across terms, TLS session
resumption, and a cluster group that does not return to its preferred leader.

## 1,950 nodes on 111 machines

This tested 0544b59 on 2027-01-08, in 28 core-hours. **The elections no longer repeated, but the overload
remained.** [cluster-failover.md](cluster-failover.md) has its fix, and compares this run with four later ones.

Of the one-core machines, 57 ran 30 storage nodes of 240 MiB, 20 ran three gateways, 7 ran one member of the
cluster group, 17 ran nine other metadata nodes, 2 ran ten workers, and 8 ran only clients.

**The first attempt, with 60 shards, failed before any volume existed.** `metadata rebalance --wait` timed out
after 60 s, and `status` got no answer from dozens of shards. 57 of 60 generators then did not finish creating
and filling their volumes in 170 s. The 17 shared metadata machines had no idle time, and shards closed 623 silent
sessions of workers. The cluster group stayed in term 1. On one sampled machine, 30 empty storage nodes used 47% of
the core. I suspect background work that grows with shards times storage nodes, but took no profile.

The second attempt kept the initial 3 shards, on the machines of the cluster group, so the other 153 metadata nodes
had no replicas. All nodes were up in 13 s, and the volumes were created and filled in 25 s. A burst was 102 each
of `volume info`, `volume create` and `snapshot create`, from 51 machines. Twelve history checkers also ran
commands throughout. Times marked "about" are the planned ones.

| Seconds of load | Event |
|---|---|
| 61 | The leader loses power, the first burst starts, and term 2 begins. 37 of 306 commands succeed. |
| About 70 | The old leader restarts. |
| 70 to 80 | 1,223 storage nodes are marked down. The first return after second 90. |
| 102 | The second burst: 4 of 306 succeed. It was meant to meet the return to the preferred leader. |
| 100 to 170 | Running storage nodes are marked down and up repeatedly. |
| About 118 to 129 | A gateway machine and three storage machines are without power. |
| About 141 to 170 | Two partitions of a rack, of 12 s each |
| 177 | The first `status` since second 61 that does not report "unavailable" |
| 193 | Term 3, at the preferred leader. It marks 166 storage nodes down, and up again. |

All 571 failed commands reported "no metadata leader answered", although that leader kept its term. In 15 s of the
first burst, its process got 25% of a core. So a stable leader is not enough, and the node timeout of 9 s is too
short here even for a leadership transfer without a burst. A failed leader without a burst was not tested. The time
on the machines ended before `check-snapshot`, the read of every block, and `caldera check`.
