# Moving volumes between shards

## Problem

Nothing kept a gateway's volumes in one shard, and a shard could not be emptied. A fragment's name contains its shard, its
rows' checksums are seeded with that name, and the immutable pages of runs name objects without a shard. Only that shard says
whether a fragment is garbage.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Copy the data and the snapshots | Takes hours for a large volume, and is what the task excluded. |
| Rename the fragments on the storage nodes | Every row's checksum changes, and a node that is down keeps the old names. |
| Transfer the chunk tables, and let the source record the fragments as lent | The only option that also moves the metadata's memory. But two shards would decide about one fragment: garbage verdicts, reports of missing fragments, incarnations, retained sources and the retirement of nodes would each cross shards. Identifiers of objects collide between shards. The tables must be copied ahead to keep the pause short. After a restore of the source, both shards would free the same fragments. |
| **Continue the volume in the destination as a child of its last version** | Chosen. |

A clone in another shard already has all that this needs: pins, their release behind the witnesses, the restoration or severing
of parents in a recovery, and flattening. The narrowing of ranges already continues a volume in a child map at the same version,
which lets a gateway resolve its unanswered commits. So the reclamation rule did not change, and no storage node, worker or
commit knows of moves. `reclamation.pml` still covers fragments. `volume_move.pml` covers the pins, with delayed commits, late copies
of both requests, an unwitnessed rollback and a restore. It has 3,768 states, and each of its seven macros gives a counterexample.

The costs:

- The older data stays in the source until a flattening, so the volume depends on two shards. At first its `used_bytes` fell to 0, which an independent check reported as a wrong bill. The listings now follow the pins of moves.
- Copying is deferred, not avoided. A volume that keeps overwriting is flattened once that saves space, and the removal of a shard copies all of its data.
- Each snapshot becomes a map.

## Details that a first design lacked

These were found by reading, before the first run.

| Hazard | Rule |
|---|---|
| A cluster group that drove the import would pause writes during its own election. | The source's leader sends the import. |
| The gateway names its last commit in each open. That map's identifier is unknown to the destination, which would halt as rolled back. | It omits the commit after a redirect. |
| A child starts at version 1. For an empty volume, an unanswered first commit would count as applied. | A map without entries or parent needs no parent, and keeps version 0. |
| A gateway releases no lease while an open is unanswered, and an open that waited for the import would wait for that release. | Such an open fails with `kBusy`. |
| Each move would add a link to every snapshot, and the 16th would copy each of them whole. | A map without entries hands its pin on. 41 moves leave a depth of 1. |
| After a restore of the source, its copy and the moved volume then name one pin, and deleting the copy would release it. | A recovered map gets a new name for its pin. |
| A destination that is restored from before the move would lose a volume whose data the source still has. | The source keeps the record while it keeps the data, and a recovery sends it again. |
| A snapshot of all volumes, a listing or a metadata backup visits the shards one by one, and could miss a volume. | They compare the last move before and after. Schedules and moves exclude each other in the cluster group's log. |
| A backup's identity contained the snapshot's map, so a move would end the chain of increments. | A snapshot keeps its first reference. |
| Flattening each snapshot's map on its own would store the volume once for each snapshot. | They are flattened from the newest, each against its predecessor, in groups of 16. |

A removed shard keeps an empty Raft group. Deleting it would need another home for the redirects of URIs, a rule by which storage
nodes delete its orphans without a verdict, and a way to bring it back when a backup from before the removal is restored.

## Results

All on a 32-vCPU VM with a load average of 45 to 110, with the disks in RAM. `bench/shard-moves --measure pause --rate 2000` makes 8 moves in each run of 10 s.

| Volumes in a move | Longest write in three alternating runs, ms | Longest read |
|---|---|---|
| None | 50, 59, 22 | 44, 57, 25 |
| 1 | 35, 44, 32 | 32, 48, 24 |
| 16 | 41, 40, 43 | 41, 73, 55 |

The pause is below this machine's noise. Half of the simulation's seeds with several shards move volumes and remove shards beside the other operators.

## Balancing

The gateways' request counters already existed for `top`, and cover reads, which a shard does not see for each volume. The planner
is a pure function. A destination must stay below 75% of its source, and a volume returns to its gateway only while that stays below
75% of the threshold that drove it away. `ConstantLoadsSettle` runs 2,000 random clusters to a fixed point without the cooldown.

A gateway may keep two shards, since each move costs a cold cache and perhaps a copy. A shard counts as hot only with three gateways,
which also keeps a local cluster of two gateways from moving volumes between shards that share their processes.

With 64 volumes in 16 shards, a request cost 17.2 messages, against 4.9 in one shard. After the balancer had gathered them, 10 to 20 s later, it cost 5.3 to 5.7.
An earlier run gave 9.6, and then 3.8 to 4.7. The gateway keeps its idle sessions in the other shards, which was not changed.
