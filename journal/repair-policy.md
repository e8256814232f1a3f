# Repair policy

## Problem

Rebuilding a fragment reads eight times its size. Starting at once wastes that on every reboot, and a
flapping rack would repeat it. Starting late leaves chunks close to loss. These rules were reasoned,
and are checked by `job_scheduler_test.cc`. In one run on 13 nodes, the 75 chunks of a killed node were
all repaired between 27 and 45 s after the kill. The peak rate is in [rebuild-rate.md](rebuild-rate.md).

## Decision

| Question | Choice | Rejected |
|---|---|---|
| When? | At once for a missing, retired or draining fragment. For a node that is down, after 30 s divided by the square of the chunk's unavailable fragments: 30, 7.5 and 3.3 s. | One delay for all: too short for a reboot, or too long for a chunk with 8 fragments left. |
| Flapping? | A node's down time restarts whenever it is up, so short outages cause no repair. | |
| Which first? | The fewest available fragments. A drain therefore comes last. | Node by node, which leaves the worst chunks waiting. |
| How are they found? | A sweep over the chunk tables, 50,000 chunks a step, only while the shard references an unhealthy node or a missing fragment. The queue keeps the worst 65,536. | An index from nodes to chunks: 11 more entries for each chunk, on every replica, for a rare event. |
| No spare host? | The leader counts the healthy hosts without a fragment of the chunk, and hands out only what fits. | Letting the worker fail, which reads 8 fragments each time. |
| A failed job? | The chunk waits 10 s, and the shard hands out no repair for 100 ms. | An immediate retry, which keeps a lost chunk at the head of the queue. |
| How fast? | Workers pull one chunk a job: 16 at once and 256 MiB/s of rebuilt fragments for each worker, and 64 at once for each shard. Repairs have their own slots. | Slots shared with compaction, which would let a rebuild fill the cluster with garbage. |

## Servers that reboot, and a budget

30 s is shorter than a server's reboot, which would start the rebuild of 6.7 TB.

| Option | Verdict |
|---|---|
| 10 minutes for every node | A dead disk waits for nothing, and so does a small host whose rebuild takes seconds. |
| A setting | Its right value follows from figures that the cluster has. |
| Wait about as long as the rebuild would take, and only if the whole host is down | Chosen: 1 s for each 2 GiB, from 30 s to 10 minutes. Chunks that lack 2 or 3 fragments keep their 7.5 and 3.3 s. |

The limits of workers and shards multiply with their numbers: 64 workers could read 128 GiB/s. A token service in the cluster group would put that
group on the path of repair, and equal shares would waste most of the budget if one shard has the data. So each shard paces its own claims
at its share of the stored bytes, which its sweep sums anyway. Neither rule was measured on a cluster with terabytes.

The sweep and the statistics of `status` now test the 16-bit node codes of a row against a table, and decode only the
chunks that match. Nodes in maintenance start no sweep.

## Down times

Down times are volatile. Followers track them too, and for a node that is down in the first view of a process,
the delay [has elapsed](bugs/repair-delay-after-restarts.md). Degraded segments are not repaired: they
are destaged, by their gateway or, without one, by a worker.
