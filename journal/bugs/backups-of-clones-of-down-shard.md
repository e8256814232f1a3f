# Clones of a down shard's image occupy all backup slots

**Found by** a model that tested the scheduled backups.

**Symptom.** A shard with an image lost its quorum, and another shard had 40 clones of it and an unrelated volume. The scheduled backups of
that volume stalled. With the clones in the image's shard, they continue.

**Cause.** The coordinator stops only the jobs of the down shard's own volumes. A clone's job waits 5 minutes for its parent's map, and keeps one of
the worker's 32 slots.

**Fix.** A worker's lookup that has waited 5 s probes the shards of the map's ancestors, and fails if one does not answer within 5 s.
Until that shard answers a probe, later lookups probe at once, with a timeout of 1 s. A slow lookup in shards that answer keeps its 5 minutes.

**What failed.** A short timeout for opening the snapshot had no effect, because a view loads its parent only in the first lookup.

**Cost.** Each retry of such a clone takes a slot for 2 s.

**Test.** `tests/integration/test_backups_of_clones_of_down_shard.py`.
