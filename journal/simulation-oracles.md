# Oracles for faults beyond the fault model

60,000 seeds passed on 0.1.0, which loses data in at least eight ways. The simulation never damaged
more than three storage disks, never brought a replaced disk back, never impaired a majority while a
metadata disk was old, and used `status` only to wait for `ok`.

## Deciding what must survive

| Option | Verdict |
|---|---|
| Ask `check` what is lost. | It reports what the product has deleted as lost, which is the defect to find. |
| Search the disk images for each cell. | Freed zones hold stale copies that no index can find. |
| Count damaged hosts. | Any fourth damaged disk then excuses every loss. |
| A ledger of cells, from the RPC frames and the injector. | Chosen. |

The ledger needs no block map. It keeps each cell's bytes, and a block may fail only if a destroyed row
held a content that the volume's model permits there. A destroyed page of a run excuses every block that
`check` names, which is its weakest rule. A garbage verdict only removes an excuse, so a wrong verdict
is a violation.

Without a limit, a few erased disks destroy nearly every row, and the oracle checks little. So 45% of
the seeds refuse a fault that would destroy a row's fourth cell.

A bad sector is charged with the chunk rows in it, or with the records of its log batch. A batch is the
set of durable writes that started at one instant, so the injector parses no disk format.

## Deciding whether the status is true

Comparing the claim with the ledger would need a lower bound on the damage, and the ledger is an upper
bound: after a lost response it cannot tell which copy of a fragment is referenced. The run therefore
cuts the power of the claimed hosts and reads. The ledger only chooses the victims, and spares as many
as there are faults within their detection period. That is at most two samples a round.

## Hit rates on 0.1.0

Seeds 1 to 100, with the named fault at weight 3 beside the usual process and network faults, and no
other disk damage.

| Defect | Fault | Failing seeds |
|---|---|---|
| Silence completes a recovery election | `old_metadata_disk_in_partition` | 9 |
| A returning disk is a new node | `temporary_blank_disks` | 37 |
| A damaged fragment is deleted before its repair | `damaged_stripe`, bit flips only | 31 |
| One bad bit formats a disk or truncates its log | `damaged_sectors`, bit flips only | 3 |
| Old metadata serves and deletes | `temporary_old_metadata_disks` | 39 |
| An unreadable sector stops a node | `damaged_sectors` | 62 |
| Stripes stay crowded in one rack | `rack_power_loss`, then a rack is cut at `ok` | 2 |
| A node is up before it has reconciled | `old_storage_disks_in_partition`, then 3 hosts are cut | 5 |
| None | None of these | 0 |

The last defect first had 1 hit, when the nodes were cut from random metadata nodes. They are now cut
from the host that answered the last commit.

## Defects found in the fixes

| Symptom | Cause |
|---|---|
| EIO with unreadable sectors in different rows (8 of 100 seeds). | The single-range read path ignored the salvage flag. |
| Guests got EPERM, and volumes "did not exist", while all metadata disks were blank (54 of 600). | The new, empty cluster answered before a storage node had confirmed it. |
| Commands failed with definite, wrong errors on old metadata disks (43 of 600). | Lookups were exempt from the halt. |
| A disk could never join after the current metadata returned. | The old metadata had given it an identifier. |
| Three tolerated failures on old or blank metadata (2 of 500). | The status counted the fragments of another history. |
| Reads of lost blocks never failed, and one seed ran 16,286 compactions (4 of 500). | A job that skipped its victims' lost blocks succeeded, and was planned again at once. Each edit restarted the gateway's retries. |
| `check` named readable blocks at format version 1 (6 of 6,000). | It did not read the retired identifier of a disk that had returned under a new one. |
| A shard on blank disks refused an attachment (1 of 6,000). | Its first leader began at format version 1, so it never recorded that the next one needs witnesses. |
| Three fragments stayed missing and unreported for 120 s (1 of 6,000). | Inferred: their commit followed the second comparison, and the third waited a minute for each page. |
| Orphans stayed for 120 s (2 of 20,000, and a fixed seed). | The sweep paused a second for each page, although its pages are paced already. |
| A restarted gateway refused an export with "shard does not exist" (1 of 20,000). | The cluster on blank metadata disks had fewer shards. |
| A storage node stayed down, or was refused as foreign (13 of 20,000). | A blank disk had joined old or blank metadata, and kept that identifier. Heartbeats now name their cluster, an unconfirmed group admits no replacement, and a new cluster's host numbers start at a random value. Refusing blank disks after 4 foreign ones was tried first, and missed a disk that registered before them. |
| An integration test lost data with all 11 nodes on blank disks, when those started slowly (12 of 12 runs under load). | The gateway destaged an idle tail onto them after 5 s, which released the segment on the original disks. Age and idleness now start no destage of a segment on more than 3 absent disks without 8 hosts on disks that were not just replaced. Pressure on the buffer or the tail still does. The same rule for possible old copies failed 2 of 1,250 seeds, because only destaging ends that state, so those remain exposed. Postponing tails without such a segment kept an overwrite from clearing a loss, so their run pages can still go to the replacements. No seed had shown it. |
| `check` named readable blocks (1 of 20,000). | It took one failed connection for a loss. |
| A read of a lost block never failed (1 of 20,000). | Only an attempt without a concurrent edit could fail. |
| The printed `declare-lost` named an intact replica without a reason (1 of 1,250). | The command covered all groups, and its explanation only one. |

## Large runs

| Commit | Seeds | Failed |
|---|---|---|
| f2508c5 | 2,000,001 to 2,006,000 | 37 |
| d402761 | 3,000,001 to 3,020,000 | 28 |
| 107d3e9 | 4,000,001 to 4,020,000 | 11 |

None of the 11 read wrong data. Two are fixed, and these remain open:

| Seeds at 107d3e9 | Symptom | Cause |
|---|---|---|
| 4003194, 4003196, 4003764, 4004130, 4009453, 4013902, 4019056 | Redundancy does not return within 120 s. | Inferred: after more than 3 nodes of a small cluster ran on old copies, destaging waits for `provisional_period`, 10 minutes. The nodes stay provisional because their segments lack fragments, which only destaging ends. Destaging at once lost data when the current disks returned. |
| 4019992 | Reads stall without the 5 storage hosts and 2 metadata nodes that the audit chose from the status. | Inferred: at format version 1 every new leader needs 8 witnesses, which the tolerance ignores. |
| 4018573 | Two shards have no quorum, with 2 of 5 disks blank. | Not analyzed. |

## Large runs after the rewrite of the data path

Each run also had seeds 1 to 1,250, which reached every required counter at least 28 times.

| Commit | Seeds | Failed | Failed of 1 to 1,250 |
|---|---|---|---|
| 74129ce | 5,000,001 to 5,008,000 | 9 | 3 |
| 4b1262f | 5,100,001 to 5,120,000 | 2 | 0 |
| 93422a8 | 5,200,001 to 5,220,000 | 10 | 0 |
| df70b2e | 5,300,001 to 5,320,000 | 10 | 0 |

| Symptom | Seeds | Cause and fix |
|---|---|---|
| A storage node stayed down. | 2 | With `accept_data_loss`, old metadata admitted its blank disk, and a gateway wrote to it. The current metadata took the unknown identifier for a rollback. A confirmed group now adopts it. |
| A connection ended without a fault. | 1 | A forwarding member took the attachment while the volume migrated between the holder's threads. The shard now waits 150 ms for a resume. |
| Bit rot on one storage disk halted a shard. | 1 | The node inferred a history position from a salvaged chunk name with a flipped bit. It now infers none from those. |
| Disaster recovery timed out. | 3 | The test was wrong. One operator task restarted the nodes during the other's status queries, so the quorum was never forced. They now share a lock. |
| Writes, flattening or a drain found no space on 4 MiB disks. | 3 | The test was wrong. With ranges of 4 blocks, 5.4 MB of live data took 47.7 MB, with no dead block or orphan. On such disks a range now has at least a tenth of a volume. |

These remain open. Replay each seed at the commit of its run.

| Seeds | Symptom | Cause |
|---|---|---|
| 5112802, 5204311, 5317110 | **An acknowledged write is lost silently.** | A majority of the metadata disks became old copies before the other replicas or a witness had the write. This is the documented limit of rollback detection. In the last two, the gateway got `OUT_OF_ORDER`, and resumed on a map that lacked its own commit, so it could report the loss. |
| 5007972, 5205739, 5206851, 5305686, 5312706 | After a forced quorum, a worker's stripe has two fragments on one host. | In the first, the host had registered under a new host number, and the other fragment was on its retired node. |
| 5207820, 5300822, 5302970, 5311743 | `declare-lost` names a node without a disk fault. | Inferred for the last two: the node had discarded its replica, which the others still await after a restart. The first two discarded none. |
| 5002897, 5202833, 5319559 | A volume "does not exist". | Inferred: blank storage disks confirmed a cluster on blank metadata disks. |
| 5007618, 5218169 | A group has no quorum within the fault model. | Inferred: a disk was lost before a vacant member had its vote again. |
| 5001312, 5313963 | ENOSPC on 16 MiB disks, while storage substitutes were mounted. | Not analyzed. |
| 5312838, 5313094 | 8 or 12 KiB stay used after all volumes are deleted. | Not analyzed. |
| 5209283 | `check` finds 4 missing fragments for 120 s, while the status has no problem. | Not analyzed. |
| 5200273 | The final read stalls without 3 storage nodes and 1 metadata node. | Not analyzed. |
| 5207550 | Three forced quorums leave the recovery unfinished. | Not analyzed. |

## Large runs for 0.3.0

| Commit | Seeds | Failed |
|---|---|---|
| Not recorded | 9,300,001 to 9,300,400 | 0 |
| e91353b | 9,310,001 to 9,313,000 | 0 |
| 6145953 | 1 to 1,250 | 207, 410 and 834: the cluster group's leader was cut from the storage nodes. 511ddd7 targets that, and has a scripted test. |
| e660660 | About 2,700 from 9,400,001, of a run of 10,000 that was stopped for lack of time | 9400914: [a refused export](bugs/shard-missing-from-unconfirmed-view.md) |
| e660660 and cd68fd5, each with that fix | 1 to 1,250 | 0 |

## Wrong faults

- An "old disk" that was copied from a substitute metadata disk. It is a fork, and the group rightly halts.
- `declare-lost` while substitutes were mounted. The group then commits on disks that the run discards.
- A flipped bit on a disk that is still blank. The node rightly refuses it.
- `check` at the instant when the disks returned. It names blocks that need an unreachable node.

## Not covered

- Metadata disasters under the full workload: see [metadata-forks.md](metadata-forks.md).
- At format version 1: old copies of all metadata disks, and unreadable sectors outside of chunks.
- A restore. It may lose writes, so `disaster_recovery_test.cc` tests it.
- The soak has no ledger. Its faults leave 8 cells of each row by construction, and it cannot make a
  sector unreadable.

## Rejected commits

At 31403e4, seeds 1 to 1,250 passed, but none reached a rejected commit, which CI requires. The fault `empty_disk_in_commit` now aims at
it, and causes about 130. With those schedules, seed 948 got `EIO` after a forced quorum. The recovered replica held the last write, but
not the edit that had then freed its fragments. The manual permits that error, and the oracle had excused it only for a lost write.
It now records the leader's commit index after each edit, and excuses the error only if no replica held that entry.

## Seeds 9,500,001 to 9,508,000

Eight failed at 203bbba. None lost data or read a wrong value.

| Seeds | Cause |
|---|---|
| 9500129, 9502306, 9507227 | [A wrong chain depth](bugs/narrowed-chain-depth.md). |
| 9500362 | [A replica never caught up](bugs/abandoned-catch-up.md). |
| 9502794 | [Repair never started](bugs/restarted-repair-delay.md). |
| 9504833 | [A gateway never started](bugs/redirect-loop-at-start.md). |
| 9502830 | The audit stopped all nodes of `metadata_addresses`, which had no replicas left, and restarted the gateways. Only real gateways store other addresses. It now leaves one of those nodes running. |
| 9504877 | A storage node was declared down between the health check and `finalize-upgrade`, 1.3 s after the faults had ended. The command refused, as it must. The run now repeats it once, after the detection period. |

Open: two of three metadata nodes can commit on blank substitutes that the third has caught up, while that one is down. The return of
their own disks then exceeds the fault model, and the group halts. Outside the last round, the run reports that as a failure.

## Seeds from 21,000,001

About 14,000 ran at db9b884c, and five failed. None lost data or read a wrong value.

| Seed | Symptom | Cause |
|---|---|---|
| 21000022 | Disaster recovery timed out. | [`status` asked for a useless `declare-lost`](bugs/useless-declare-lost.md). Fixed. |
| 21002553 | Writes found no space. | 10 of 16 tiny disks were replaced, so [padding met retained sources](bugs/padding-of-small-overwrites.md). A known issue. |
| 21007883 | Flattenings timed out under lasting faults. | [A worker with cut links kept four of them](bugs/cut-worker-queues-flattenings.md). Fixed. |
| 21008350 | A `chain_depth` of 2 after flattening. | The oracle was wrong: see below. |
| 21009935 | Repair timed out under lasting faults. | [Two restart loops kept restarting the repair delay](bugs/repair-delay-beside-two-restart-loops.md). Open. |

The first flattening of a moved volume ends at its own snapshots, so the oracle requests a second one, and repeats both if a shard's removal moves the volume again.
It detected such a move only by `has_earlier_maps`. In 21008350, the removal's own flattening had cleared that flag 73 ms after the move, before the oracle looked.
The oracle now also repeats if the shard has changed, and still requires a depth of 0. With that, the seed passes at db9b884c plus 29ffa94c, which alone does not change its result.

At 05e1bc7e, two of CI's seeds failed. Seed 618 had the same cause, and passes with that oracle on the same schedule. In seed 354, [a full disk refused all deletions](bugs/full-disk-refuses-deletion-claims.md).

## Seeds 22,000,001 to 22,020,000

All ran at a91e8557, which has the product code of release 0.5.0, and six failed. None showed a lost write or a wrong value.

| Seed | Symptom | Cause |
|---|---|---|
| 22004192 | An edit referenced a fragment that had been erased. | The oracle was wrong: an older copy of the disk, with the fragment, had been mounted. It now tracks such copies, and the seed passes. |
| 22004352 | A `chain_depth` of 2 after flattening. | [A narrowing hid the flattening](bugs/narrowing-hides-flattening.md). Open. |
| 22010983 | Reads waited without the 3 nodes that `status` tolerated. | [A paused leader reported a restarted node as up](bugs/status-after-paused-leader.md). Open. |
| 22015168 | The current metadata disks counted as rolled back. | [A shard without a leader hid the rollback](bugs/leaderless-shard-hides-rollback.md). Open. |
| 22015624 | Reads waited without the nodes that `status` tolerated. | The known issue of 3 metadata nodes that were cut off. The audit used a status from 0.19 s after the start of that partition. |
| 22018088 | Disaster recovery timed out. | [`status` again asked for a useless `declare-lost`](bugs/useless-declare-lost.md). Open, and not analyzed. |
