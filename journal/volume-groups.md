# Snapshots of one VM's disks in several shards

## Problem

A snapshot is a position in one shard's log, and the shards take a scheduled snapshot one after the other. For a VM
with disks in two shards, 19 of 19 pairs held a later write without the earlier one. `--shard-of` avoided it, but only
at creation, and a volume cannot move.

## Options

These were reasoned, not measured.

| Option | Verdict |
|---|---|
| Move volumes between shards | Fragment names contain the shard, so a move copies all data and snapshots. |
| One instant for the whole cluster | Needs no declaration. But all shards would apply midnight at once, which [snapshot-sets.md](snapshot-sets.md) removed, and one unavailable shard would either delay everyone or silently split a VM. |
| Read each version twice, and snapshot at those past versions | No new state. But a destage may pass the version first, and a crash leaves one disk with a snapshot that the other can never match. |
| Freeze the gateways | The disks may be on different gateways, and a gateway may be cut off. |
| Prepare, confirm, publish, for declared groups | Chosen. |

Each shard records a hidden snapshot. When all have, each confirms after a read barrier that the volume still has that
version. All versions then held at once, between the two rounds. The decision is recorded in the cluster group's
operation, so a new leader publishes or discards all of them.

A busy volume would fail every confirmation, so the shard's leader delays its commits between the rounds. That delay
is in memory and has a timeout. Losing it, by a leader change or a pause, costs another attempt and never a wrong
snapshot. An attempt starts only when every shard has answered, so an unavailable shard does not stall the others' disks.

Groups within one shard, and volumes without a group, keep the single log entry.

## Cost

A group that spans shards takes four entries in the cluster group and two in each of its shards, and 64 groups run at
once. A delayed commit also delays the other volumes in that gateway's batch.
