# `volume usage NAME` listed no dependents

Found by a model testing volume management (volumes 11).

**Cause.** Dependents were derived from the listed maps, which were only those of the named volume.

**Fix.** The shard says which of those maps have children. For these, every shard lists the maps that inherit from them.

**Test.** `test_usage_of_one_volume_names_the_dependents`.

**Cost.** The command needs [the shards of the clones](usage-needs-every-shard.md).
