// The metadata groups regain a quorum after vacancies, and with disks from before a layout change.
#include "cluster/grown_cluster_fixture.h"
#include "protocol/history_methods.h"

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

// journal/fixed-quorum.md shows why the five intact replicas must not continue by themselves.
TEST_F(MetadataQuorumTest, PrintedCommandRecoversFromVotersThatFailBeforeVacanciesAreFilled) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  for (const size_t index : {4, 5, 6}) {
    get_links().isolate_host(get_process(NodeRole::kMetadata, index).get_name());
  }
  run_for(1min);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  apply_to_nodes({0, 1}, &Process::lose_power);
  get_links().heal();
  run_for(10s);

  expect_problem(Health::kUnavailable,
                 fmt::format("declare-lost {} --yes", fmt::join(format_addresses({0, 1}), " ")));
  ASSERT_TRUE(run(declare_replicas_lost(cluster->make_context(), format_addresses({0, 1}))));
  EXPECT_EQ(read_block(client, 0), make_block('a'));
  EXPECT_TRUE(write_block(client, 0, 'b'));
  apply_to_nodes({0, 1}, &Process::restart);
  expect_full_tolerance();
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

// Node 0 is a member of the fork's configuration, so nodes 1 and 2 know its replica identifier.
TEST_F(MetadataQuorumTest, FormerMemberOfAForkLeadsTheGroupWithoutHaltingIt) {
  start_small_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  const Images old_images = save_images();
  execute(rebalance_metadata, 7);
  execute(wait_until_groups_converged);
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(1s);
  const std::vector<std::string> new_names{"metadata-3", "metadata-4", "metadata-5", "metadata-6"};
  get_links().partition({"metadata-0", "metadata-1", "metadata-2"}, new_names);
  replace_metadata_disks({0, 1, 2}, old_images);
  run_for(5s);
  get_links().heal();
  get_links().partition({"metadata-1", "metadata-2"}, new_names);
  run_for(5s);
  ASSERT_EQ(get_counter("log.raft_fork_abandoned"), 2);

  // Leadership of the cluster group returns to node 0, which reaches nodes 1 and 2.
  run_for(1min);
  EXPECT_EQ(get_counter("log.raft_group_halted"), 0);
  EXPECT_GE(get_counter("log.raft_fork_abandoned"), 4);
  get_links().heal();

  ASSERT_NO_FATAL_FAILURE(expect_full_tolerance());
  EXPECT_EQ(read_block(client, 0), make_block('b'));
  EXPECT_TRUE(write_block(client, 0, 'c'));
}

// The parameter is the seed of the changes to the links.
class PartitionedForkTest : public MetadataQuorumTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionedForkTest, testing::Range(0, 32));

// Any old disk may catch up or lead while the others form their fork, or keep it.
TEST_P(PartitionedForkTest, DisksFromTheTimeOfThreeReplicasNeverHaltTheGroup) {
  start_small_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  const Images old_images = save_images();
  execute(rebalance_metadata, 7);
  execute(wait_until_groups_converged);
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(1s);

  replace_metadata_disks({0, 1, 2}, old_images);
  SeededRandom random(GetParam());
  for (int round = 0; round < 8; ++round) {
    get_links().heal();
    for (const std::string name : {"metadata-0", "metadata-1", "metadata-2"}) {
      if (round == 0 || random.draw_bool(name == "metadata-0" ? 0.3 : 0.9)) {
        get_links().partition({name}, {"metadata-3", "metadata-4", "metadata-5", "metadata-6"});
      }
    }
    if (random.draw_bool(0.1)) {
      restart_nodes(NodeRole::kMetadata);
    } else if (random.draw_bool(0.5)) {
      apply_to_nodes({random.draw_below(7)}, &Process::restart);
    }
    run_for(random.draw_duration(0s, random.draw_bool(0.2) ? 40s : 2s));
  }
  get_links().heal();

  ASSERT_NO_FATAL_FAILURE(expect_full_tolerance());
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
