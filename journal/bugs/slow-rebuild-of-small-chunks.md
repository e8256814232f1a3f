# Small chunks were rebuilt slowly

**Found by** a model on 500 machines: three disks of 4 GiB with 76,000 chunks took about 200 s.

**Causes.** The simulator shows three limits. These are virtual times for one disk's share of 256 MiB, with 12 nodes, one shard and one worker:

| Condition | Chunks of 4 MiB | Chunks of 256 KiB | The same with 64 jobs | Limit |
|---|---|---|---|---|
| Idle, disk latency 10 to 20 ms | 0.5 s | 4.7 s | 1.3 s | A worker ran 16 jobs, whatever their size. |
| Idle, network latency 2.5 to 5 ms | Not measured | 10.7 s | 10.7 s | A poll returns one job, and the end of a job abandons the poll in flight. |
| Beside writes, disk latency 1.5 to 3 ms | 4.8 s | 3.5 s | 3.4 s | The storage nodes [pace repairs](../background-io.md), by bytes and on purpose. |

Which of them applied on the 500 machines is unknown, and that run was not repeated.

**Fix.** A repair takes a quarter of a slot for each MiB of its chunk, up to a whole one. The bytes in flight stay within the read window, and a shard still runs at most 64.

**Open.** Several jobs in one response would need a change of the poll protocol. More workers or shards raise that limit.

**Tests.** `RebuildRateTest`.
