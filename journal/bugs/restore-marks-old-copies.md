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

**Test.** `RestoredLossTest`. Without the fix, 6 disks counted as exchanged after the restore, and 11 after a restart. It replaces an integration test.

## A restart just after `resume-reclamation`

The fix assumes that the nodes report their losses during the suspension. Two causes broke that.

| Cause | Without the fix | Fix |
|---|---|---|
| The shard that had formed on the blank disks still had a leader when the nodes registered. It listed no fragment, so they counted as up until their second pass, 30 s later. | 10 disks counted as exchanged. | A node names the generation that its view records for the shard, and an earlier leader refuses the request. A new generation in the view starts a new pass. |
| `resume-reclamation` did not wait for passes that were still running. | 11 disks, without any restart. | It waits until no running node is reconciling, and names those that are at its timeout. |

The first guess was the second cause alone. With only that fix, `RestartDirectlyAfterTheResumptionMakesNoDiskAnOldCopy` still counted 10 disks.
`ResumptionWaitsUntilTheNodesHaveListedTheirReferences` shows the second.

**What remains.** A node that is down throughout the suspension counts as exchanged if it lacks such a fragment. Its disk cannot be told from an old copy
without a stored record of the generation in which it last compared itself with each shard. No fix was tried. `NodesThatAreDownThroughoutTheSuspensionAreNoOldCopies` is the expected failure.
