# No state outgrows its message

## Problem

While a destage lacked space, discards entered the tail without a bound. The tail loaded as one
message, so at 1.4 million entries of 48 bytes the volume, its snapshots and its clones never opened
again. `MessageSizeTest` builds that state.

## Decisions

- **The gateway bounds the tail**, and counts admitted writes too. A bound in the shard would reject
  commits after their data is stored, and would need a new format. Zeros get a reserve of one more
  tail. Without space, a discard of blocks that are already zero takes no entry.
- **Tail pages need no state.** Entries never change, so the client only drops what was destaged
  between two pages. It reports the first page's edit count, because the read path concludes "lost"
  from an unchanged count, and an early page may hold a placement from before a repair.
- **Range pages come from a pinned copy.** A restart after each edit would starve the largest ranges,
  which are edited most. A cursor by chunk identifier would miss chunks of a session with a lower one.
- **A compaction publishes its counts in several edits.** The edit that keeps the runs exists in format
  version 1. Only relocated chunks have to go with the new run.
- A higher message limit only moves the failure, and blocks the leader's loop for longer.

Discards on real processes, with 12 disks of 64 MiB and 100 s of random 4 KiB discards: 1,220,311 after
ENOSPC, and 1,441,089 after a pause of one node for 45 s at 78% full. None failed, and the volume
opened after a gateway restart. The runs do not show whether a destage lacked space; the simulated
test takes the reserves for that.

## Audit

An RPC body and a payload hold 64 MiB each, a Raft command 8 MiB, and a checkpoint record 2 GiB. The
sizes are estimates from the field encodings, not measurements. A chunk takes about 100 bytes, or 400
with every fragment replaced. "Was" marks what could exceed its limit in 0.1.0.

| Message | Grows with | Bound | At most |
|---|---|---|---|
| `LoadMap` | Tail, its objects, ranges. Was unbounded. | Pages of 32,768 entries; 16,384 ranges in 1 PiB | 15 MB |
| `LoadRange` | Runs, chunks, pinned segments. Was unbounded. | Pages of 16,384 | 7 MB |
| `MapHeader`, `EditAssumptions`, in addition | Retained versions. Was unbounded. | 262,144 by command (format version 2), and 256 × 1,024 by schedule | 3.7 MB |
| `Commit`, and its reply | Waiting writes. Was unbounded. | Cut at 2 MiB | 2.2 MB |
| `Destage` | Ranges, tail chunks. Was near 8 MiB. | 1,024 ranges, 65,536 entries | 3 MB |
| `Destage` reply | Was 16,384 ranges × 1,024 chunks. | 16,384 items | 7 MB |
| `Compact` | Runs and chunks of a range. Was unbounded. | 1,024 runs, 16,384 counts, 1,024 victims | 3 MB |
| `Flatten` | Chunks of one range | 64 GiB in chunks of 8 MiB | 3.3 MB |
| `Repair`, `PollJob` | Jobs | One chunk or job; a worker's running jobs | KB |
| `RenewSession`, `ExpireHolds` | Holds of a session. Was unbounded. | 65,536 open volumes a thread | 3 MB |
| `ClaimAttachment` | Connected clients | 65,536 connections a thread | 0.7 MB |
| `ListReferences`, `ReportMissing` | Was a whole range. | Pages of 65,536, plus the segments of one map | 6 MB, 5 MB |
| `FindGarbage`, `Delete`, `Verify`, `ListFragments` | Fragments | Batches of 64 to 16,384 | 1 MB |
| `ListSnapshots` | Was a whole volume: over 64 MiB with 262,144 long names. | Pages of 8,192 | 5 MB |
| `ListVolumes`, `ListMaps`, `UnpinSnapshots` | Volumes, maps, pins | Pages of 8,192 | 7 MB |
| Attach, detach, get, resize, snapshots by name, `FindVolumes` | Arguments | Batches of 512 or 2,048 | 2 MB |
| `ChangeVolumes`, its shard commands and its record | Arguments | 8,192 names | 3 MB |
| Snapshot sets, `VolumeGroupList` | Volumes in groups | 100,000 | 1 MB, 30 MB |
| `SetVolumeGroup`; prepare, confirm and resolve snapshots | Volumes of one group or command | 256 names; 8,192 volumes, each with an error text | 70 KB; 5 MB |
| `OpenAttachment` | Displaced clients | 16 | KB |
| `ReadGroupState`, `StartGeneration` | A group's checkpoint | Pages of 256 KiB plus one piece | 17 MB |
| `BeginRecovery` | Groups | 1,025 groups of 7 addresses | 2 MB |
| `ListLinks`, `RestorePins`, `SeverParents` | Clones | Pages of 8,192; one link | 0.4 MB |
| `ReconcileCluster` | Volumes, retired nodes | 1,024 volumes; 5 bytes for each node in the registry | 2 MB |
| `HistoryRecord`, `HistoryStatus` | Gaps; nodes of another cluster | 1,024; one name for each | 20 KB; 2 MB at 7,650 nodes |
| `HostReport` | Groups of a node | 1,025, with two member lists of 7 addresses | 4 MB |
| `check`, volume backups | | No messages of their own: `LoadMap`, `LoadRange`, `Read` and the listings | |
| `ClusterView`, `Membership` | Nodes. Was over 64 MiB within the documented limits. | A registry of 32 MiB, and 1,025 layouts of 64 addresses | 50 MB |
| `ShardStatistics`, `RetireNodes` | Storage nodes | 14 bytes for each in the registry | 5 MB |
| Drain, remove, maintenance, `SetGroupLayouts` | Arguments | Refused above 8 MiB, without an effect | |
| Schedules, idempotency records, counters | | 256 schedules, 4 KiB, 768 counters | 0.2 MB |
| `VolumeActivity` | Open volumes. Was unbounded. | Cut at 131,072 | 47 MB |
| `Append`, `Put`, `Read` | Blocks | A batch of 1,024, or one fragment | 4.3 MB |
| Raft messages | Entries | Appends of 512 KiB or one entry, in batches of 4 MiB | 13 MB |
| Cluster checkpoint piece | Every table | 1,024 records, one operation, or the layouts | 17 MB |
| Shard checkpoint piece | | A byte stream, cut at 64 KiB | |
| Its map record | Tail | 262,144 entries; a tail from 0.1.0 fits up to 44 million | 70 MB |
| Its range record | Chunks. Was unbounded. | All runs, and 16,384 chunks (format version 2) | 7 MB and the runs |
| Its volume record | Snapshots | 524,288 | 110 MB |
| Its session, attachment, pin and result records | Holds, clients | As above; 16 displaced clients; 16 MiB of results | 16 MB |
| Its globals | Tombstones, pending unpins, retired nodes | 16 bytes for each volume or node | |

What no limit covers, and how much it would take. No fix was attempted, and none of these states was built:

- Pinned segments, each with lost data: 500,000 in one map for the first page of `LoadMap`, and about
  100,000 for `Compact` and `ReportMissing`.
- Scheduled snapshots that outlive their retention, because each is attached or has a clone: 200,000
  of one volume on top of both limits.
- Runs in one range's checkpoint record: 7 million, without any compaction.

A limit on the first or the last would refuse a destage, which is a journal's only repair. A limit on the second would refuse
a scheduled snapshot. Paging them needs a new format for `LoadMap`, `EditAssumptions` and the range record.
