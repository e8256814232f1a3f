// A replica is discarded only after its own group has committed its removal.
#include "cluster/grown_cluster_fixture.h"

namespace caldera::management {
namespace {

class ReplicaRemovalTest : public GrownClusterFixture {
 protected:
  uint64_t get_discard_count() { return get_counter("log.raft_replica_discarded"); }
};

TEST_F(ReplicaRemovalTest, NodeThatWasReplacedWhileItWasDownDiscardsItsReplicas) {
  start_small_cluster();
  apply_to_nodes({1}, &Process::crash);
  execute(move_metadata_replicas, "metadata-1", "metadata-3");
  execute(wait_until_groups_converged);
  apply_to_nodes({1}, &Process::restart);
  run_for(10s);
  EXPECT_EQ(get_discard_count(), 2);
}

TEST_F(ReplicaRemovalTest, ViewOfAClusterOnABlankDiskDiscardsNothing) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  run_for(1s);
  replace_metadata_disk(0, make_blank_images());
  for (size_t index = 0; index < kMetadataNodeCount; ++index) {
    reconfigure_node(index, get_address(index), {get_address(0)});
  }
  run_for(10s);
  ASSERT_EQ(get_discard_count(), 0);
  apply_to_nodes({0}, &Process::restart);
  run_for(3s);
  execute(declare_replicas_lost, format_addresses({0}));
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('a'));
}

TEST_F(ReplicaRemovalTest, NodesWithAnotherAddressKeepTheirReplicas) {
  const nbd::Uri uri = start_cluster_with_remote_shard();
  for (const size_t index : {3, 4, 5}) {
    reconfigure_node(index, get_process(NodeRole::kMetadata, index).get_address(7001),
                     {get_address(0)});
    run_for(30s);  // The group vacates the first of them.
  }
  ASSERT_EQ(get_discard_count(), 0);
  for (const size_t index : {3, 4, 5}) {
    reconfigure_node(index, get_address(index), {get_address(0)});
  }
  EXPECT_EQ(read_block(connect(uri), 0), make_block('r'));
}

TEST_F(ReplicaRemovalTest, ForcedQuorumFindsAWorkingShardOnUnlistedNodes) {
  const nbd::Uri uri = start_cluster_with_remote_shard();
  add_shard(3, {0, 1, 2});
  run_for(1s);
  replace_metadata_disks({1, 2}, make_blank_images());
  run_for(10s);
  restart_client();
  const RecoveryPlan plan = force_quorum();
  ASSERT_EQ(std::ranges::count(plan.groups, ShardId(2), &RecoveredGroup::id), 0);
  EXPECT_EQ(read_block(connect(uri), 0), make_block('r'));
  EXPECT_EQ(get_discard_count(), 0);
}

TEST_F(ReplicaRemovalTest, ShardThatARecoveryStartedEmptyElsewhereKeepsItsReplicas) {
  start_cluster_with_remote_shard();
  apply_to_nodes({3, 4, 5}, &Process::crash);
  run_for(5s);
  ASSERT_EQ(force_quorum().groups.at(0).source, RecoverySource::kNone);
  apply_to_nodes({3, 4, 5}, &Process::restart);
  run_for(60s);
  EXPECT_EQ(get_discard_count(), 0);
}

TEST_F(ReplicaRemovalTest, HaltedReplicaOfAFormerMemberBlocksNoGroupAfterARecovery) {
  const nbd::Uri uri = start_cluster_with_remote_shard();
  SimulatedLinks& links = cluster->get_simulator().get_links();
  links.partition({"metadata-3"}, {"metadata-4", "metadata-5", "metadata-6"});
  execute(move_metadata_replicas, "metadata-3", "metadata-6");
  execute(wait_until_groups_converged);
  add_shard(3, {3});
  run_for(3s);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(connect(uri), 0, 'b'));
  run_for(1s);
  const Images current_images = save_images();
  apply_to_nodes({3}, &Process::crash);
  replace_metadata_disks({4, 5, 6}, old_images);
  run_for(10s);
  replace_metadata_disks({4}, current_images);  // A quorum of them would end the fork.
  apply_to_nodes({5, 6}, &Process::restart);
  run_for(10s);
  const uint64_t halt_count = get_counter("log.raft_group_halted");
  links.heal();
  apply_to_nodes({3}, &Process::restart);
  run_for(10s);
  ASSERT_EQ(get_counter("log.raft_group_halted"), halt_count + 1);

  force_quorum();
  execute(wait_until_groups_converged);
  EXPECT_EQ(read_block(open_volume("remote"), 0), make_block('b'));
  EXPECT_EQ(get_discard_count(), 0);
}

}  // namespace
}  // namespace caldera::management
