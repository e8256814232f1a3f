# A forced removal blocked the other nodes of its host

Found by a model testing upgrades. After `node remove --force`, an empty node of the same host could be neither drained
nor removed, and `status` named no obstacle.

**Cause.** The shards still list the removed disk among their sources, and it counted as a previous disk of its host.
Commands matched previous disks only by name, so they saw nothing to report or to force.

**Fix.** The sources on a removed disk whose drain has ended delay no other drain. Commands and the cluster group match
previous disks with one function, `is_disk_of_node`.

**Test.** `test_drain_ends_after_a_forced_removal_on_the_same_host` in `test_forced_removal.py`.
