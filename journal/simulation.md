# Simulating the whole cluster

## Checking histories without a search

Several connections keep up to 8 requests each in flight on one block, some of them partial, and a
lost connection leaves writes whose outcome is never known. A search over linearizations is
exponential in those. Instead, each block is split into 8 cells, some at odd offsets, and each write
stores a unique value in whole cells. A cell's history is then linearizable unless two writes must
both precede each other, which is a pairwise test. A second rule rejects a block that shows parts of
two writes that cover the same cells.

The price: zeros are not unique, so a read of zeros that two concurrent discards can explain does not
constrain later reads. The order of concurrent partial writes is not compared across cells.

A snapshot is read as soon as it exists, and checked as a read of one instant. From then on its
content is known exactly, so a clone or a rollback starts a fresh model.

I1 is checked on the RPC frames, not in the nodes, so it trusts none of their bookkeeping. Whether a
node's "durable" is true is left to the power losses.

## Timing of faults

A request takes about a millisecond and a run lasts 6 to 20 virtual seconds, so a uniformly timed
fault would rarely interrupt one. 70% of the faults wait for a write to a random disk, and follow it
within 5 ms.

## Defects found

| Symptom | Cause | Fix |
|---|---|---|
| A write that got EPERM was partly applied (4 of the first 40 seeds). | The volume was fenced between the parts of an unaligned or multi-range write. | The connection ends, as for any unknown outcome. |
| A read in flight across a rollback returned the snapshot's data (2 of 600). | Compaction dropped the old head, and the reader loaded the new range without noticing. | Each load checks that the map still retains the version. |
| Compaction never ended (2 of 600). | Its output size was below the threshold for coalescing small chunks. The defaults do not have this relation. | The output size is at least twice the threshold. |
| A segment stayed degraded (1 of 2,500). | The shard listed a hold that the gateway had closed, which a delayed duplicate of an open can cause. Neither the gateway nor a worker destaged it. | The gateway releases a listed hold that it does not serve. |
| Four fragments of a stripe were lost to three faults (1 of 2,500). | Earlier bit rot in a log record was invisible to the scrub and the deep check, and at the next start cost every later record. | Each scrub pass ends with a checkpoint. |

Until that checkpoint, such damage stays latent even after a clean deep check. The simulation
therefore waits for a scrub pass before it allows three more nodes to lose data.

The first guess about the endless compaction was a stalled orphan sweep, because the symptom was a
constant orphan count. The RPC counters showed 8,373 compactions of an idle cluster.

## 100,000 seeds

Seeds 1 to 100,000 ran once at b57e248, on 16 machines of 8 cores, in 9.0 hours of CPU time. Two
failed. Neither lost data or gave a wrong answer.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 41764 | A fragment stayed missing. | A node acknowledged it and returned with an old disk. A slow disk delayed the commit past both passes with which a node reconciles after a start, and the next was 30 minutes away. | The interval between passes doubles, up to those 30 minutes. |
| 90647 | A storage node refused its own disk as foreign. | Bit rot hit the magic of both superblocks. | 6 of the 8 bytes identify a damaged superblock. |

Both seeds pass at that commit with the fixes. The first fix also changes the seed's schedule, so a
unit test covers its case.

## Later runs

| Commit | Seeds | CPU time | Failed |
|---|---|---|---|
| 7c957cd | 220,001 to 240,000 | 2.7 hours | 0 |
| 6cb5bd1 | 200,001 to 220,000 | 2.9 hours | 1: seed 217874 |
| a583de5, with the fix | 200,001 to 240,000 | 5.7 hours | 0 |

In seed 217874, twelve requests to move replicas took the cluster group off all three nodes of
`metadata_addresses`, and then everything lost power. The group elected a leader, but no other
process ever found it: the listed nodes had known its address only in memory. No data was lost, but
the outage would have lasted until an operator edited every configuration, although the manual says
that one listed node without replicas is enough.

| Fix | Decision |
|---|---|
| The listed nodes store the address. | Not built. It is stale if the group moves while the node is down, and is lost with its disk. |
| Refuse to move the group off the list. | Not built. The cluster does not know the lists, and replacing every node is a documented operation. |
| The leader sends its address to the registered metadata nodes outside the group, every 3 s. | Chosen. It also keeps trying the address of a node that was switched off. |

The fix changes the seed's schedule, so its passing proves little.
`MetadataGroupsTest.RestartedNodesWithoutReplicasRedirectToTheNewMembers` fails without the fix.

## Seeded bugs

Failing seeds, from `check_seeded_bugs.py`, which stops after the first batch of 50 with a failure.
The two rarest were measured after more fault types were added, and the others before.

| Bug | Failing seeds |
|---|---|
| No orphan sweep | 50 of 50 |
| Acknowledge on 10 fragments | 48 of 50 |
| Compact across a snapshot | 41 of 50 |
| Destage across a snapshot | 37 of 50 |
| Delete above the watermark | 28 of 50 |
| Read-modify-write without a lock | 27 of 50 |
| No fencing of older connections | 26 of 50 |
| No sync of the log | 19 of 50 |
| Drop the zero entries of a clone | 14 of 50 |
| No sync of a chunk | 10 of 50 |
| No sync of a checkpoint | 9 of 50 |
| No row checksum | 4 of 50 |
| No epoch check | 2 of 50 |
| No lease check | 1 of 50 |
| Assume that an unanswered commit was applied | 1 of 100 |
| Elect a leader with an old disk's vote, without waiting for the others | 1 of 350 |
| Load a range of a version that is no longer retained | 1 of 1,350 |

The last one is beyond the 500 seeds of CI, and a variant that removes only the check for a rolled-back
map survived 1,500 seeds: reads that stall across a rollback are rare in this workload. An old disk's
vote matters only if most replicas restart together, which is why a power loss with old disks is a
fault type of its own.

When clients' large writes began to be stored as unsynced pieces and one sync, that sync became a
seeded bug too. At af90752, 3 of 50 seeds detect its removal. Three other bugs were measured again
there: 49 of 50 for 10 fragments, 28 for the unlocked read-modify-write, and 9 for the chunk's sync.

## Seeded bugs after the shared pipeline

At 4b95a38, the simulation detected 20 of the 21 bugs. Two results led to new checks in `ProtocolMonitor`.
No scenario or seed changed.

| Bug | 883ecb6 | 4b95a38 | With the new checks |
|---|---|---|---|
| Destage without sealing the segments | Not run | 0 of 2,000 | 30 of 50 |
| No epoch check | 2 of 500 | 1 of 500 | 9 of 500 |

Without the seal, the shard rejects a commit to a released segment and the gateway repeats the writes, so
clients see only a delay. The monitor now reports that commit. My first version also failed 2 of 4,000
seeds of the correct code, because it did not compare sessions: a worker may destage in the epoch of a
revoked holder that still sends commits.

The epoch check's detection had fallen from 2 of 50 before the pipeline was shared. The monitor now
requires `FENCED` for every commit that is sent after a later epoch was opened, whether or not a client
reads its blocks.

| Other bugs at 4b95a38 | Failing seeds |
|---|---|
| Acknowledge on 10 fragments; no orphan sweep | 50 and 48 of 50 |
| Destage, and compact, across a snapshot | 39 and 38 of 50 |
| No fencing of older connections; no lock; delete above the watermark | 26, 26 and 23 of 50 |
| No sync of the log, a checkpoint, a chunk, and a chunk's pieces | 19, 11, 8 and 4 of 50 |
| Flatten the newest version; drop a clone's zeros; no row checksum; keep the parent | 10, 8, 3 and 2 of 50 |
| Load a released version | 1 of 100 |
| No lease check | 2 of 250 |
| Assume that an unanswered commit was applied | 1 of 200 |
| An old disk's vote | 1 of 500 |

## Seeded bugs in 0.3.0

The script replays each failing seed without the bug, because a failure of unchanged code once passed for a detection. A read
is also [confirmed with the shard](bugs/stopped-clock.md), so `no-read-fencing` removes both protections. No seed stops a clock, so
only `StoppedClockTest` needs the confirmation alone.

| Bug at 203bbba | Failing seeds |
|---|---|
| Acknowledge on 10 fragments; no orphan sweep | 50 of 50 |
| Compact, and destage, across a snapshot; destage without a seal | 47, 44 and 34 of 50 |
| No lock; no fencing of older connections; a displaced client returns; delete above the watermark | 40, 31, 30 and 26 of 50 |
| No sync of the log, a checkpoint, a chunk, and a chunk's pieces | 17, 15, 6 and 2 of 50 |
| Flatten the newest version; drop a clone's zeros; keep the parent | 14, 12 and 7 of 50 |
| Silence completes a recovery; no epoch check; assume that an unanswered commit was applied | 3, 2 and 1 of 50 |
| No row checksum | 2 of 100 |
| No read fencing | 1 of 300 |
| Load a released version | 1 of 450 |
| An old disk's vote | 50 of 50. The printed failure is a cluster that never starts, which tests no oracle of safety. |
| A node is up before it has reconciled | Seed 36, with the change below |

At e660660, 650 seeds missed the last bug. Its fault cut a storage node only from its shard's leader, and followers now forward
that node's requests. The fault now also drops its `ListReferences` and `ReportMissing` requests.

## Cost

2,500 seeds took 930 s of CPU in the release build, 0.37 s each. The profile is flat: the largest
entry is `memmove`, at 6%.
