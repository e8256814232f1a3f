# A restore was refused if a later shard and a listed host were lost

Open. Found by a model testing the fixes of the recovery commands. A regression of [the refusal to empty an unlocated shard](unlocated-shard-emptied.md).

**Symptom.** A shard was added after the backup. All metadata disks were lost, and one host stayed down. Both recovery commands failed with
"no node says where shard 2 is", until the operator had removed that host from every `metadata_addresses`.

**Cause.** Later nodes were found only in the registry of the cluster that forms on the blank disks, which needs all listed nodes. Without
it, a lost shard and a running one looked the same.

**Failed attempt.** Every metadata node remembers the metadata nodes whose heartbeats reached it in the last minute, directly or for forwarding, and adds
them to its `ClusterSummary`. Without a leader, the survey also asks empty replicas. It so finds the nodes that would have registered, and the
refusal was removed. A running shard without such heartbeats [was then emptied](shard-without-heartbeats-emptied.md), which is worse. The
search stays, and the refusal is back for a shard that it does not find.

**Second failed attempt.** The planner asked the shard's witnesses twice, 15 s apart, and refused only if its position had advanced.
The expected failure passed, but `test_shard_that_knows_only_a_dead_node_is_not_emptied` failed: the position of the running shard did not
advance either, and the recovery emptied it.

**Considered, not built.** A running storage node has the shards' layouts in its cluster view. But that view is up to 10 s old and ends with the process, so it can
name addresses that a running shard has left, and the recovery would empty that shard. The witnesses would have to store each layout before it takes effect.

**Tests.** `test_lost_shard_and_dead_host_do_not_block_a_restore` is expected to fail. `test_running_shard_is_found_without_a_cluster_group` replaces the test of the
refusal: it has the same steps, and requires that the first command keeps the shard.
