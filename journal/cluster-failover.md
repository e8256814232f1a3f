# Failover of the cluster group with thousands of nodes

## Problem

With 1,950 nodes and a quarter of a core for the leader, a change of leader made commands fail for 100 s, and
marked 1,223 running storage nodes down. [many-nodes.md](many-nodes.md#overload-of-the-cluster-group) has
those runs, and the rate limits and retry jitter that stopped only the repeated elections.

## Profile and limit

The local experiment starts 925 nodes in RAM, with `dev up --storage-nodes=900 --racks=25 --disk-size=16M
--workers=16`. It pins the seven metadata nodes to one core beside some busy loops, kills the leader, and starts
many commands with `--timeout 25`: a third `volume create`, and the rest `volume list`.

Without busy loops and with 300 commands, `perf` gave the new leader 0.97 s of CPU in the 3 s around the kill:

| OpenSSL | Kernel | Views and copies of the registry | Allocator and libc | Event loop and RPC |
|---|---|---|---|---|
| 244 ms | 234 ms | 229 ms | 157 ms | 107 ms |

An idle leader used 10% of a core. By that profile, twice as many nodes on a quarter of a core need 8 s, not
100. No part dominates, so no faster part could have ended the collapse. The rest had to be repeated work:

- A client closed its connection after 4 s in the accept queue, or after 1.5 s without a response. The leader
  then started a handshake with a client that had gone, and another with its successor.
- A call abandoned each attempt after 1 s, ignored the late response, and connected to the next replica.

## Changes

| | Commit | Change |
|---|---|---|
| A | fae3ab6 | Heartbeats, views and commands use a control lane. Its connection stays open for up to 30 s while the server's kernel acknowledges the output (`SIOCOUTQ`), which separates a slow process from a partition. An attempt stays in flight, and hedges ask one follower for a successor. |
| B | 78e3a6f | A command loads no storage nodes, and an attach only the gateways. A volume operation no longer makes the leader copy the registry and resend all layouts. |
| C | f49b300 | The heartbeat interval grows to 3 s. A periodic view poll needs no Raft round. |
| D | 6146c15 | A new leader does not time out a node that it has never heard while others are still sending their first heartbeat. |
| E | 1caeb93 | Above 100 nodes, each keeps a connection to all seven replicas, with one empty message every 2 s. |
| F | bd2ca6c, reverted by 3afc03b | 16 accepted connections in each loop iteration, instead of 4 |

### On one machine

Two clusters ran side by side, and compilers shared their cores, at load averages of up to 66. Each figure is
one run, so only the large differences mean anything.

| Code | 12 busy loops, 300 commands | 25 loops, 100 commands | 25 loops, 300 commands |
|---|---|---|---|
| Before | 242, 187, 290 and 42 failed. The first run marked 94 nodes down. | | |
| A | None failed, 21.9 s. One node down. | | |
| A, B | 14.1 s | | |
| A to C | 12.5 s | 14.9 s | |
| A to D | | 8.4 s | **292 failed** |
| A to E | 7.6, 12.8 and 13.6 s | | 22.5 s |
| A to F | | | 23.6 and 17.6 s |

A time means that all commands succeeded, and no run from B on marked a node down. **A ends the collapse**, and
the others shorten the queue. C halves the idle leader's CPU, from 9.8% to 4.7% of a core. D saves no work, so its
faster run is noise, and only a unit test shows its effect. With 25 loops, or under 4% of a core, every run still
had two to four elections.

### On 111 machines

All runs had the layout and the faults of [the earlier one](many-nodes.md#1950-nodes-on-111-machines), on
2027-01-08, and took 50 core-hours together. The last three also include other changes of that day, to idle work,
snapshot deletion, `check` and destaging. Those relieved the shards' leaders, so the second and the last column do
not isolate E. Only the two runs with F had the same machines.

| | Before | A to D | A to F | A to F, 60 shards | A to E |
|---|---|---|---|---|---|
| First burst: failed commands, and the longest | 269, 30 s | 0, 8.9 s | 0, 5.0 s | 0, 5.0 s | 0, 7.5 s |
| Second burst | 302, 30 s | 0, 4.9 s | 0, 1.6 s | 0, 2.0 s | 0, 2.6 s |
| Commands of the history checkers that timed out after 20 s | Not counted | **12** | 0 | 0 | 0 |
| `status` reported "unavailable" | 11 | **3** | 0 | 0 | 0 |
| Running storage nodes marked down at the failover, and at the return | 1,223, 166 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Longest write after the leader's power loss | 1.2 s | 1.4 s | **3.5 s** | 0.9 s | 1.3 s |
| Longest write of the restarted gateways, and of the others | 31, 1.8 s | 32, 3.3 s | 16, 2.7 s | 18, 2.2 s | 15, 2.3 s |
| Longest write in the partitions | 3.0 s | 2.5 s | 0.7 s | 5.2 s | 2.1 s |
| Snapshot of all volumes, s | 1.0 to 1.3 | 0.5 to 1.6 | 0.3 to 0.4 | 0.5 to 0.7 | 0.5 to 1.0 |
| Its deletion, s | 3.4 to 5.3 | 3.1 to 3.7 | 0.4 to 0.5 | 0.4 to 0.8 | 0.6 to 0.8 |
| Snapshots checked, all of them right | Not run | 30,100 in 130 s | 42,000 | 42,000 | 42,000 |
| `caldera check` | Not run | Timed out at 100 s | 58 s | 16 s | 71 s |

All 12 recorded histories passed in every run, and the four later runs read every block correctly.

**A to D passed the bursts, but not the commands after them.** The burst reached the accept queue before the nodes,
whose retries have jitter. A command that started 10 s later waited behind the nodes' handshakes for over 20 s. My
reading is that the new leader, which also led a saturated shard, had long loop iterations, and accepted only 4
connections in each. The local experiment has no such shard: 20 commands that started 4 s after the kill took 0.4 s
without E and 0.6 s with it.

I made E and F together against that. **F was a mistake**: it favours commands over the commits of a shard on the
same node. Writes matter more than 2.5 s of a burst, and E alone keeps the queue short.

## Costs

- Each follower of the cluster group holds a connection for every node, and used 2 to 4% of a core in all.
- A restarted replica performs 1,950 handshakes as a follower. It used 30 to 45% of its core for 15 s, catch-up included.
- A node that calls a shard on the leader's node has two connections there, so a server now accepts 32,768.
- The control lane notices a partition 0.4 s later. If a server loses power after its kernel has acknowledged a
  handshake's first message, that connection waits for 30 s, while hedges go to the other replicas.
- Because of D, a new leader did not report a rack that was partitioned for 12 s together with the old leader.

## Not built

| Option | Reason |
|---|---|
| A on all lanes | If a partition begins after the acknowledgement, the server's retransmission backoff would outlast it. The data path should reconnect instead. |
| TLS session resumption, or skipping abandoned connections | After A and E, a failover has handshakes only for commands, and each of those is a new process without a ticket. |
| Views that cross terms, or one serialized view | After B, views and the registry were 58 ms of the same 3 s, instead of 229. |
| No return to the preferred leader | The return now marks no node down, and a burst during it took at most 2.6 s. |

## Three anomalies of the run with 60 shards

The evidence is that run's logs, latency timelines and CPU samples. Three gateways lost power at about 05:18:19, and
the first partition began at about 05:18:42.

### Ten jobs reported lost fragments

**Established from the code.** A job does not pin its input. If its claim times out after 5 s without a poll, or a
gateway reopens the map, or the map is dropped, the job continues while its input becomes garbage and is deleted.
That satisfies I6. `StripeReader` lists every `NOT_FOUND` as lost, and the worker logs the error without checking
whether the object is still referenced. The false report ends in that log. NBD reads and exports reload the map, and
fail only if no edit came between two attempts (`MapView::prepare_retry`). `check` lists the references again before it
counts a missing fragment, and a failed job marks no fragment as missing.

**Established by reproduction.** A local cluster had one shard, one gateway and two workers. I wrote to 300 volumes,
killed the gateway, and paused one worker with SIGSTOP for 8 s when it began to destage. In three rounds, 5, 6 and 8
destage jobs failed with lines such as `lost_fragments=[8,9,10] unreachable_fragments=[0,1,2,3,4,5,6,7]`, and with up
to 6 lost fragments. All 900 volumes then read correctly, and `check --deep` was clean.

**Established from the logs.**

| Jobs | Writer of the object | Lost fragments | Context |
|---|---|---|---|
| 7 | A gateway that lost power | Only 9 or 10 in four jobs, then 3, 6 and 6 fragments | 16 to 32 s after the shards closed those gateways' sessions, which made the tails of their 2,100 volumes due for destage jobs |
| 2 | A running gateway, in shards 4 and 5 | Only fragment 10 | The first job of each shard, after it closed a session of a gateway that lost power |
| 1 | A session that opened long after the start | 8, and none unreachable | 4 s after the shard logged `dropping unused maps` |

The first nine ran on workers 1, 3 and 5. Exactly these three also lost sessions in that minute, so they were
silent towards some shards for 10 s, twice the claim timeout.

**Inferred.** The nine were destages that another worker or a gateway had completed first. Fragments 9 and 10 are read
last, so they were requested after the deletion. The tenth read a deleted volume of a history checker. It failed 3 s
after `check` had ended, so `check` says nothing about it. Nothing indicates a violation of I6, but the logs cannot prove
that for each object: they recorded neither deletions nor the kind and map of a job. `job failed` now has the last two.

The other 135 failed jobs had only unreachable fragments, and 51 of all 145 failed after the faults had ended. I infer
timeouts from overload, with ten workers on each core.

### The first partition delayed writes by 5.2 s

**Established.** The rack held the leaders of three shards. Apart from the restarted gateways, only those of two of
these shards waited for more than 2.2 s.

| Shard | New leader after the partition began | Longest write of its gateway |
|---|---|---|
| 45 | About 1.1 s | 1.4 s |
| 30 | About 1.5 s, and another at 5.8 s | 2.1 s, then 3.9 s |
| 28 | About 3.3 s, in the next term | 5.2 s, ending about 2 s after the election |

The first successor in shard 30 also lost the leadership of shard 12, which had no replica on the partitioned leaders'
machine. Shards 28 and 30 had their six remaining replicas on the same six machines. The four of those that I examined
stayed at about 70% busy throughout the load, with or without faults. That figure excludes steal time. Several other gateways had
writes of 1 to 2.2 s in the 10 s before the partition. My earlier guess of running repairs has no support: `status`
showed no chunk to repair 7 s before the partition, or 3 s after it began.

**Inferred.** The 70% was all the CPU that those machines got, so votes, heartbeats and reconnections queued behind
other work. The logs do not record election rounds, and do not show how shard 28 spent the 3.3 s or the 2 s.

### 204 sessions of workers were closed after `add-shards`

**Established.** No worker used these sessions. All were closed 11.0 to 11.7 s after their shard's election, with a
timeout of 10.5 s. No worker logged a closed session then, as they did for all 6 real timeouts during the faults.
A session's identifier is its log index, and in the new shards whose objects appear in the logs, the load's gateway
had 47 plus twice the number of closed sessions. So each cost two log entries, to open and close it, and no renewal raised its watermark.
`OpenSession` is not idempotent, and `GroupClient` repeats it after a timeout of 1 s or a connection error.

**Inferred.** These were first attempts whose responses came too late, while ten workers on each core connected to
57 new shards at once. An unused session owns no object and no claim, so I changed nothing.
