# Two durable rounds for a write

## Problem

Since [unwitnessed commits](bugs/unwitnessed-commit.md) were fixed, a write had three durable rounds in series: 11 appends, Raft,
and the commit's position on 11 witnesses. The position cannot be stored earlier. After an ordinary power loss, a witness would
be ahead of the replicas, and the shard would halt.

## Design

From format version 4, the witnesses store the commit itself, while Raft does. A commit names its epoch and the version that it
extends, so it can be proposed again. A witness that is ahead by commits alone therefore repairs the shard instead of halting it.

| Rule | Without it | Macro in `witnessed_commits.pml` |
|---|---|---|
| Each message claims the applied position, and has all commits after it. A witness keeps only the latest message. | A power loss halts the shard. | `CLAIMS_PROPOSALS` |
| The record of the commits implies that position. | A torn log write replaces acknowledged commits, and leaves no evidence of them. | `NO_BASE_POSITION` |
| 8 of the 11 fixed witnesses must store a commit, because a confirmation needs only 4 of them. Otherwise it waits for its position, as before. | The confirmation misses it. | `NO_OVERLAP` |
| A confirmation proposes the commits that its history lacks, before the shard serves. | The write is lost. | `NO_REPLAY` |
| Until then, no session is closed and no map is narrowed. | The replay is fenced. | `NO_HOLDER_RETENTION` |
| The query of a confirmation, or of a new generation, **fences** the witness: it accepts further commits only with a later position. | A paused leader acknowledges a commit after the query, and nothing halts its successor. | `NO_FENCE` |
| A refusal waits for its position. | The rollback removes the revocation, and the replay applies a write that got `EPERM`. | `NO_REFUSAL_POSITION` |
| Only commits of the last confirmed timeline are replayed. | A commit could pass a restart of its storage node that a later leader has logged. | Not modelled |

The model has 3 witnesses, 3 commands and one rollback, in 7.6 million states. It has no generations and no second timeline.
The simulation's fault `rollback_of_witnessed_commit` and `RollbackUnderLoadTest` cover the code.

The leader calls only 8 witnesses. It calls all, with the position, once a commit has waited for them twice as long as for Raft, and
then prefers others to the late ones. In the main job that happened to 0.4% of the commits. The cost of a commit does not depend on the
number of storage hosts or gateways: each witness has one call in flight for each shard, and that has the commits of all gateways.

## Gain and cost

Three alternating runs of 5 s at 50,000 ops/s, with volumes of 32 MiB, on 10 cores of a shared machine. Only the counts are evidence.

| | Before | After |
|---|---|---|
| For each commit: loop iterations of metadata nodes | 26.3, 27.8, 27.4 | 17.1, 17.3, 16.9 |
| Messages that they send, with read confirmations | 31.3, 32.9, 32.7 | 28.2, 28.3, 27.7 |
| Durable writes of storage nodes, with appends | 19.9, 20.2, 20.1 | 17.5, 17.9, 18.0 |
| Mean commit at the gateway, ms | 5.4, 4.8, 5.1 | 4.1, 3.6, 3.9 |
| Of that, Raft | 1.5, 1.3, 1.5 | 2.3, 1.9, 2.0 |
| Write p50, ms | 12.7, 11.5, 12.3 | 10.7, 10.1, 10.4 |
| Metadata CPU for each operation, us | 19.0, 19.2, 19.2 | 18.4, 17.1, 17.3 |
| Storage CPU for each operation, us | 33.9, 33.0, 33.0 | 32.9, 30.5, 31.0 |
| One run at depth 1: commit and write p50, ms | 2.1 and 3.5 | 1.5 and 3.0 |

Raft takes longer, probably because all nodes of this rig share one disk. The leaders' network output doubles, from 11 to 25 MB/s. Two earlier
single runs of the new code had a higher p50 than the old one, 17.3 against 12.7 and 15.3 against 10.9 ms. Their appends were slower too, while
compilers wrote to the same disk. The three parts were not measured by themselves: the parallel round, 8 witnesses instead of 11, and one
wakeup for their replies.

**The floor's 4 us for metadata nodes is missed.** A commit still costs 12 durable writes in 12 processes, whatever its size. Only fewer and larger
commits lower that.

## Rejected: the appends as evidence

Appends would name their map entries, and a cold start would replay the complete ones. That removes the witnesses' 8 messages and writes. It was
not built or modelled, because it weakens two promises in a large cluster:

1. **A cold start would need the hosts of each open segment.** Take a segment whose 11 hosts are down after a power loss. The running nodes cannot tell
   whether a write to it was acknowledged and rolled back, and do not even know its blocks. The whole volume must wait, where today only the blocks on those
   hosts do. With 4 of the 11 down, a record that the other 7 hold can be neither replayed nor dropped. This is the argument of
   [uninformed witnesses](bugs/uninformed-witnesses.md): each set that acknowledges must overlap each set that confirms.
2. **A forced quorum could not fence the earlier generation.** Its leader would acknowledge writes without any witness, on segments that the
   recovered state may not know. Only a timer would end that.

The gateway would also have to assign versions before the appends, although hedged batches finish in any order.

## Other options

| Option | Why not |
|---|---|
| A witness record waits for the node's next append | It saves writes only where the witnesses are also the batch's hosts, as in the 12-node rig, and adds a batch interval to each commit. |
| 4 witnesses for each commit | A cold start would need 8 fixed hosts instead of 4. |
| Followers get larger batches | [Tried before](commit-path.md): no gain. |
