# A moved clone keeps its reservation, which can refuse later moves (open)

**Found by** a model that read the code, and suspected that each clone also reserves its image.

**Symptom.** After the move of a clone with own blocks of 12% of the capacity, over an image of 30%, the move of another 12% was still refused 5 minutes later.

**Cause.** A [reservation](unreserved-move.md) ends with the flattening, and the cluster starts none whose copy is larger than what it frees. The copy of a clone includes its image.
The image itself is not reserved: `add_map_chain` stops at a clone's pin. Clones of an image of 55% move.

**Not built.** Ending the reservation without a copy is unsafe, because overwrites can still store the clone's blocks a second time. A copy of only those blocks needs the
[flattening that stops at an image](removal-copies-other-shards.md).

**Tests.** `MoveSpaceTest.CloneReservesNoSpaceForItsImage`, and the expected failure `MovedCloneDoesNotBlockLaterMoves`.
