# Independent check: damaged and returning disks

The schedules ran on real processes, with 64 MiB disks and otherwise default timing. A client kept the
expected contents, and compared every byte after a gateway restart. "Load" is a concurrent writer.

| Schedule | Before | After |
|---|---|---|
| Kill all storage nodes directly after a write. Damage its cells on 8 disks, at most 3 in a block. | `EIO` | Correct |
| Disks of 0.1.0, with a different zone announcement unreadable on each of 4 | `EIO` | Correct |
| 5 of 14 nodes run on old copies for 30 s, and then on their current disks | `EIO`. The return raised the lost chunks from 2 to 4. | Correct, `ok` |
| One dead node, and 3 late mounts for 15 or 45 s, under load. Also with 5 mounts, with 12 nodes, and at format version 1. | Correct | |
| Three rounds of 12 bit flips on every storage disk, and then 3 dead nodes. At version 1, and at version 2 with a flip on each metadata disk. | Correct | |
| A lost row in a volume, its snapshot and a clone, under load. One cell returns. | Correct, but the drain and the flattening waited without a reason. | Status gives it. |
| Pause one rack of four under load, resume it, wait for `ok`, kill another | Correct | |

Unreadable sectors came from `blkdebug` behind the FUSE export of `qemu-storage-daemon`. That export
corrupts concurrent writes: `fio --verify` fails on it without Caldera. So those schedules show only that
the nodes start and that older data reads. A schedule that went on to finalize the upgrade under load and
kill the nodes has no valid result. It had started and read correctly with unreadable superblocks and
unreadable sectors after the log's end.

## Decisions

**The last batch.** A torn batch passes for one inverted bit with a probability of size / 2^29. Checking
the extents' checksums would not help much, because they use the same polynomial. Such a batch now applies
unverified: malformed records are skipped, and bad cells fail their checksums and are repaired. An
overwritten page still counts as a torn write. Applying those would mark fragments as damaged on many
nodes after every power loss.

**A lost announcement.** The search that [bad-sectors.md](bad-sectors.md) rejected reads the whole disk.
Meanwhile the node is merely down, whereas the alternative discarded the rest of its log for good.

**Old copies.** They have the identity of their disks, so they got none of the protection of interim disks.
Every restarted node is now provisional until a pass finds no fragment absent. That sufficed for 14 nodes.
With 11 or 12, placement cannot avoid the copies, so the shard also postpones relocation and destaging.
Three wrong guesses about which job moved the data preceded the last cause, the advice to destage a map
with lost rows. Postponing for all provisional nodes would stall a rolling replacement for 10 minutes.

**Parity mismatches.** The deep check reports the one cell without which the others agree. No background
job looks for them, because it would send all stored data over the network.

**Metadata disks** are rewritten daily from memory, which needs no verification pass.

## Open

- A gateway still destages by its own rules onto old copies if fewer than 8 other hosts exist, and the
  protection ends after 10 minutes.
- One bad sector fails a normal read of its whole append extent. The salvage read that follows returns
  the other cells, so this costs one round trip.
