# A failed leader costs under a quarter of a second

## Problem

Writes stalled for most of a second when a shard's leader fell silent, and for as long as the fault lasted
when it was slow, or cut from one gateway. `tests/cluster/leader_faults_test.cc` reproduces each case
with 7 replicas and default settings. These are its longest requests before the change, with seed 1 and a
round trip of 2.5 ms, and the bounds that it now enforces.

| The leader | Before | Bound |
|---|---|---|
| Is paused | 695 and 869 ms, in the last two of six pauses | 250 ms |
| Loses power, with two followers | 871 ms | 250 ms |
| Is cut from its followers | 803 ms | 250 ms |
| Sends, but receives nothing from them | 1,786 ms | 250 ms |
| Is cut from one gateway for 12 s | 12,065 ms, health `ok` | 125 ms, and no election |
| Has 50 ms of delay | 112 ms, and never replaced | 40 ms after 3 s |
| Loses 2% of its packets | 223 ms, and never replaced | 40 ms after 3 s |
| Is paused with every other process | An election | No election |

On real processes, the main job with small volumes at 50,000 ops/s had these longest writes, in one run. They include
the time to drain the backlog. Leadership changed only at these faults.

| The leader | Longest write | Leadership moved |
|---|---|---|
| Works | 43 ms | |
| Is killed | 66 ms | |
| Is paused | 227 ms | |
| Is partitioned | **269 ms** | |
| Is cut from the only gateway | 89 ms | Within the 4 s of the fault |
| Loses 2% of its packets | 89 ms | Likewise |
| Runs for 5 ms in every 50 | 1,119 ms | Likewise |

Scheduling delays above 17 ms lengthened the timeout in that run. They now do so above 33 ms. Two partitions then
cost 201 and 192 ms, and two pauses 190 and 191 ms. With the whole cluster and its load on two shared cores, at about
twice the rate that they could serve, no election started in six phases of 6 s.

## Silent leaders

| Option | Verdict |
|---|---|
| An election timeout of 150 ms | Rejected on paper. An idle leader that is 50 ms late would be replaced, or else every group would need more heartbeats. |
| Followers probe a suspected leader | Rejected on paper. It needs new messages, and the missing heartbeat is the same evidence. |
| Voters use the short timeout. A candidate uses it only while a client waits. | Kept |

The client's complaint is its hedged request, which a follower forwards. So one mechanism also covers the
gateway that alone is cut off. A pre-vote spreads the suspicion to the followers with newer logs. A follower
never repeats a forwarded request: the client would not learn of the attempt whose outcome is unknown.

Each batch of Raft messages echoes a timestamp. That gives the round trip without disk time, and shows a
follower that its leader no longer hears it. Each node also announces how late its timers have fired in the
last 5 to 10 s. The timeouts grow with both. A delay of 600 ms or more is ignored: a node that was paused once would
otherwise vote late in the next failure.

A term without a winner now costs 25 ms plus three round trips, and each further one four times as much.

**The limit:** the first stall of over 150 ms, on a machine that has had no shorter ones, looks like a pause.

## Slow and lossy leaders

A leader cannot tell its own bad network from a busy cluster by latency alone. So latency only triggers a
comparison: the node and one peer ping the same nodes for 0.8 s, with one ping in flight. The minimum shows
delay without noise. The mean that is weighted by duration shows loss, because a lost ping takes 200 ms.

Wrong guess: that late Raft messages would reveal loss. They did in the simulator, where each loss costs 200 ms.
With real TCP, on a loaded machine, detection took 4.2 s, probably because a busy connection repairs a loss
within the scheduling noise. With the kernel's retransmission count as a second trigger it took 1.6 s. Both
are single runs of `test_leader_links.py`.

A node's longest pause is subtracted from its result, so that an overloaded machine moves no leader. A second
wrong guess was that pings would show a leader that runs for 5 ms in every 50: on a fast link, each ping ends within
such an interval. So both nodes also measure for how long they wait for a CPU, and a node is slow at 70% if its
peer is below a third of that. Its own CPU time does not count, because that load would follow the role.

A third wrong guess was that the minimum round trip is free of pauses. With three clusters on two busy cores, nodes
declared their links slow at minima of 8.9 and 36 ms, while they waited for a CPU for 79% and 57% of the time. That
share of the longest pause is now subtracted from the minimum too.

While three leaders were paused for 1.2 s, a healthy node declared itself slow and gave its group back to one of them:
its pings had timed out, and the paused peer had sent none meanwhile. The peer's recent pauses now count like its own.

## A leader that receives only small packets

With packets above 1,500 bytes dropped on their way to the leader, its heartbeats and the followers' responses passed, and so did the pings of a
comparison. Commits did not, and neither did the copies that followers forwarded, on connections of their own. No detector saw a fault until those
connections timed out.

A follower now forwards the requests of the data path on the connection that carries its Raft messages. A stalled request then stalls its responses,
which the existing rule for a leader that no longer hears its followers detects. That adds no detector and no constant.

| Longest write, 256 in flight, on a busy machine | Runs |
|---|---|
| Before | 13,539, 3,298 and 3,314 ms |
| After | 468, 352 and 461 ms |

The test is `test_leadership_leaves_a_node_that_receives_no_large_packets`. The cost is that a forwarded request delays that follower's next response
by its own transmission time. Larger pings were rejected on paper: nothing would have triggered the comparison.
