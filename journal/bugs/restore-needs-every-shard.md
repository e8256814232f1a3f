# Imports and restores needed every shard

**Found by** a model that restored a backup while an empty shard had no quorum.

**Cause.** They listed all volumes, to check the name and to find the volumes of killed imports.

**Fix.** The cluster group checks the name, and the search skips a shard that has not answered in 10 s. An incomplete volume there stays until it is deleted.

**Test.** `test_restore_during_shard_outage.py`.
