# A metadata restore made all disks count as exchanged

Found by a model testing the operator's tools. After `metadata restore`, moved data kept its sources for 7 days, and overwrites got `ENOSPC` in a
cluster that was a fifth full.

**Cause.** A node that lacks a referenced fragment counts as an old copy. Every real backup references fragments that were deleted since.

**Fix.** The shard's listing names the fragments that the abandoned history may have deleted: those of an earlier generation, while reclamation is suspended or
once they are marked as missing. The node reports their absence, but draws no conclusion about its disk.

| Other option | Why not |
|---|---|
| A registration without a restart of the node proves no exchange. | A disaster restarts the storage nodes too, and so does any later maintenance while the lost blocks stay referenced. |
| `resume-reclamation` confirms all disks. | It would also confirm real replacements, and the next restart would mark the disks again. |
| Ignore all fragments of earlier generations. | After a forced quorum, cold data would never again reveal an old copy. |

**Cost.** An old copy that starts during the suspension, and lacks only fragments from before the recovery, is recognized only by the identifier of its file or device.

**What remains.** A node that restarts after `resume-reclamation`, before it has reported its losses, still counts as exchanged. That needs a node that was down
throughout, or a restart within a minute of the restore.

**Test.** `RestoredLossTest`. Without the fix, 6 disks counted as exchanged after the restore, and 11 after a restart. It replaces an integration test.
