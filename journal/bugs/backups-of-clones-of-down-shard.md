# Clones of a down shard's image occupy all backup slots (open)

**Found by** a model that tested the scheduled backups.

**Symptom.** A shard with an image lost its quorum, and another shard had 40 clones of it and an unrelated volume. The scheduled backups of
that volume stalled. With the clones in the image's shard, they continue.

**Cause.** The coordinator stops only the jobs of the down shard's own volumes. A clone's job waits 5 minutes for its parent's map, and keeps one of
the worker's 32 slots.

**Test.** `known_issues/test_backups_of_clones_of_down_shard.py`.
