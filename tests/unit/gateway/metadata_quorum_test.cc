// The metadata groups regain a quorum after vacancies, and with disks from before a layout change.
#include "protocol/history_methods.h"
#include "unit/gateway/grown_cluster_fixture.h"

namespace caldera::management {
namespace {

class MetadataQuorumTest : public GrownClusterFixture {
 protected:
  SimulatedLinks& get_links() { return cluster->get_simulator().get_links(); }

  void expect_full_tolerance() {
    run_for(20s);
    ASSERT_EQ(get_counter("log.raft_group_halted"), 0);
    expect_healthy();
    ASSERT_EQ(get_status().tolerated_metadata_failure_count, 3);
  }
};

TEST_F(MetadataQuorumTest, PrintedCommandRecoversFromDisksThatWereLostDuringVacancies) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  apply_to_nodes({4, 5, 6}, &Process::lose_power);
  run_for(1min);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  replace_metadata_disks({0, 1, 2}, make_blank_images());
  run_for(5s);
  apply_to_nodes({3, 4, 5, 6}, &Process::restart);
  run_for(5s);

  expect_problem(Health::kUnavailable,
                 fmt::format("declare-lost {} --yes", fmt::join(format_addresses({0, 1, 2}), " ")));
  ASSERT_TRUE(run(declare_replicas_lost(cluster->make_context(), format_addresses({0, 1, 2}))));
  ASSERT_NO_FATAL_FAILURE(expect_full_tolerance());
  EXPECT_EQ(read_block(client, 0), make_block('a'));
  EXPECT_TRUE(write_block(client, 0, 'b'));
}

TEST_F(MetadataQuorumTest, DisksFromBeforeANewShardAreToleratedInAPowerLoss) {
  start_cluster();
  Images old_images = save_images();
  old_images.resize(3);
  add_shard(3, {0, 1, 2, 3, 4, 5, 6});
  run_for(3s);
  restart_nodes(NodeRole::kMetadata, old_images);
  expect_full_tolerance();
}

// The parameter tells whether all nodes restart before the two histories meet.
class GrownGroupTest : public MetadataQuorumTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Restarts, GrownGroupTest, testing::Bool());

TEST_P(GrownGroupTest, DisksFromTheTimeOfThreeReplicasAbandonTheirFork) {
  start_small_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  const Images old_images = save_images();
  execute(rebalance_metadata, 7);
  execute(wait_until_groups_converged);
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(1s);
  get_links().partition({"metadata-0", "metadata-1", "metadata-2"},
                        {"metadata-3", "metadata-4", "metadata-5", "metadata-6"});
  replace_metadata_disks({0, 1, 2}, old_images);
  run_for(5s);
  if (GetParam()) {
    restart_nodes(NodeRole::kMetadata);
  }
  get_links().heal();

  ASSERT_NO_FATAL_FAILURE(expect_full_tolerance());
  EXPECT_GT(get_counter("log.raft_fork_abandoned"), 0);
  EXPECT_EQ(read_block(client, 0), make_block('b'));
  EXPECT_TRUE(write_block(client, 0, 'c'));
}

TEST_F(MetadataQuorumTest, GrowthAdvancesThePositionOfAnIdleShard) {
  start_small_cluster();
  run_for(5s);
  const auto get_position = [&] {
    return run(cluster->make_context().cluster.call_group(ShardId(1), methods::kGetHistoryStatus,
                                                          {}, {}))
        .value()
        .position();
  };
  const uint64_t old_position = get_position();
  execute(rebalance_metadata, 7);
  execute(wait_until_groups_converged);
  run_for(2s);
  EXPECT_GT(get_position(), old_position);
}

TEST_F(MetadataQuorumTest, StatusNamesOldDisksAndNotTheMemberThatWasRemovedSince) {
  start_small_cluster();
  const Images old_images = save_images();
  execute(move_metadata_replicas, "metadata-0", "metadata-3");
  execute(wait_until_groups_converged);
  run_for(10s);
  restart_nodes(NodeRole::kMetadata);
  replace_metadata_disks({1, 2, 3}, old_images);
  run_for(10s);

  expect_problem(Health::kUnavailable, "lack committed entries (metadata-1:7000, metadata-2:7000)");
  EXPECT_THAT(get_status().problems, testing::Each(testing::Not(testing::HasSubstr("blank"))));
}

}  // namespace
}  // namespace caldera::management
