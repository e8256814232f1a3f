# A deleted grandparent was never released

**Found by** a model testing the open leads.

**Symptom.** An image, its clone, and a clone of that clone's snapshot. The image and the snapshot were deleted, and both
clones discarded. The image's 200 MiB stayed. Two rollbacks of one volume did the same.

**Cause.** The middle map's oldest version was [hidden](../hidden-versions.md) and inherited everything, so flattening that
map saved nothing. The child of that version got a share of the grandparent only if all versions of the middle map were hidden.

**Fix.** The children of a map's oldest hidden versions get what its flattening would save without those versions: its
share, less the share that the copy of its first visible version needs. For a partial flattening, that version is now also
compared with the base. The child is then flattened, and the middle map after it. Only the choice of flattenings changes,
so a wrong figure costs a copy and no data. Existing chains are released too.

**Tests.** `UsageTest.DeletedGrandparent*` and `PartialFlattenTest.DeletedGrandparent*`.

**Cost.** One more measurement of such a map.
