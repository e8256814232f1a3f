# Snapshots of every volume

## Problem

40,000 volumes are snapshotted at midnight. The snapshot must be taken once through any leader change,
a duplicate must never push an older day out of retention, and writes must not notice.

## Exactly once

These options were reasoned, not measured.

| Option | Outcome |
|---|---|
| Rely on the snapshot's name, or on the shard's cache of request identifiers | Rejected. A late duplicate would take the snapshot again after retention has deleted it, and the cache is bounded. |
| Each shard remembers the last due time of each schedule | Rejected. One jump of the leader's clock to next year would silence the schedule for a year. |
| The cluster group's log starts each run, and shards remember the highest run | Chosen. Log indexes need no clock, so a due time that is far ahead can be corrected. |

Retention counts snapshots by the schedule's identifier, not by their names, so it cannot delete an
operator's snapshot.

Repeating `snapshot create --all NAME` does not succeed silently, because the existing snapshots may
be days old and would then lack acknowledged writes. `--resume` says that this is intended.

## What 40,000 volumes broke

All figures are from `bench/midnight`.

- **The gateway, not the metadata service.** The first guess was that the shard's event loop would be
  the limit. The first full run, at 20,000 operations a second, instead did not finish in 240 s, with
  each gateway thread at 81% of a core on average and writes waiting for buffer space: each destage scanned all
  10,000 volumes of the thread. One scan now ranks a candidate for each 64 volumes, and the
  concurrency grows with the volume count. The two scan functions then took 2.6% of a thread's samples
  at the same 5,000 operations a second. The two changes were not measured apart.
- **One entry for a whole shard.** With 10,000 volumes in one shard, on a tmpfs and while profiling, the
  snapshot raised the p99 from 7.9 to 26 ms. Paging the entry would have ended the atomicity within a shard, which the disks of one
  VM rely on. Shards now take turns instead, so a pause is that of one shard: with 16 shards of about
  2,500 volumes the p99 rose 1.7, 1.2 and 1.1 times in three runs. A shard of 10,000 volumes still
  pauses as before. Recording a set in constant time, and applying it to each volume at its next
  commit, would remove that, but touches every command that reads snapshot versions.
- **Deletion** needs no atomicity, so it takes 512 volumes in an entry. It raised the p99 1.1, 1.5 and
  2.1 times. The last run misses the target of 2, and had the lowest usual p99. [many-shards.md](many-shards.md#deleting-a-snapshot-of-all-volumes)
  has the cause, and the present size of an entry.
- **Creating and attaching** 10,000 volumes under load took 0.26 s in entries of 2,048 and 0.52 to
  0.59 s in entries of 512. The p99 rose 1.3 times, and 1.4 to 1.6 times: no gain was measurable at a
  usual p99 of 16 to 29 ms. The smaller entries stay, as a bound on the pause of a quieter cluster.

The first two of the three runs counted a write once for each of its blocks.
