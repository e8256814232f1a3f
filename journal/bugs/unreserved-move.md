# A move between shards took space that nobody had reserved

**Found by** two models testing release 0.4.0 on real processes.

**Symptom.** The default balancer moved a volume that held 55 to 60% of the cluster. Its guest's overwrites then got `ENOSPC` for good.
`remove-shard` checked no space either, and could use up the reserve for repair. One move also made an idle volume with snapshots grow by 46%.

**Cause.** A moved volume is a child of its last version, which is freed only after a complete copy. Nothing checked that the copy fits.
And the pins of a move made live snapshots look deleted, so each got a share of blocks that the others keep, and was copied whole.

**Fix.**

- The balancer's moves between shards were off by default, until [its rules were fixed](balancer-rules.md).
- A reservation is derived from the shards' state: the live data of the maps that moves have pinned. So it needs no record, survives
  every leader, and ends with the pin. The leader of the cluster group adds the unfinished moves, and admits one move at a time.
- A move begins if all reservations fit twice below the live limit. Twice, because a flattening retains its version while the guest overwrites.
- Once they no longer fit four times, the destinations flatten without waiting for a saving. That copy may use all space that is not live,
  since cleaning keeps only 2 to 4% writable. The first measurement of a moved map no longer waits for a pause of its writes.
- A removal is admitted by an estimate of its copies, with one for each clone and each 16 snapshots. It moves the volumes as they fit, and
  checks again before it starts further copies.
- A moved version's share is only what no other version shows.

**Options that were not built.**

| Option | Why not |
|---|---|
| Check only that the volume fits | Many moves pass it, and later writes take the space. |
| Count the reservations as live data | New writes would fail in a half-empty cluster, and disks below 256 MiB have no live limit. |
| Flatten after every move | Each move would copy the volume, also in an empty cluster. |

**Cost.** A volume above half of the headroom
cannot move. Each move asks every shard, and waits 2 s for one that is down. A shard with an unflattened moved volume asks them every 5 s.

**What remains.**

- Other writes can still take the space, if they fill the headroom faster than the workers copy, or while no worker runs.
- A moved volume that shares most of its blocks with snapshots or an image is not flattened, because the copy would be larger than what it
  frees. The blocks that only its last version had stay, and so does its reservation.

**Tests.** `move_space_test.cc`, `MovedVolumeTest.SnapshotsKeepSharingTheirBlocks`.
