# A dirty bitmap and a flattening lost their volume in a move

**Found by** a model testing moves of release 0.4.0.

| Symptom | Cause | Fix |
|---|---|---|
| After a second move, an open dirty bitmap reported the whole disk. | It held two maps, which the move dropped, and took that for a deleted base. | It holds the volume and the snapshots' origins, and looks their maps up again. |
| `volume flatten --wait` returned before any copy. | The flattening stayed with the map in the source, and the wait saw only the new one. | The wait starts a flattening again while a map of the volume inherits through a move. |
| It also succeeded without the older snapshots, if one was deleted meanwhile. | A cancelled flattening does not start that of its base. | The same. |

**Cost.** A move during a flattening can copy the volume in both shards.

**What remains.** Without `--wait`, and through the API, nothing starts the flattening again. The volume then still inherits from its previous shard.

**Tests.** `test_moved_dirty_bitmap.py`, `MovedVolumeTest.WaitForAFlatteningFollowsTheVolume`. The simulation's seeds with moves now also check the chain depth after a flattening.
