// Expected failures, for the open bugs that the README lists. Each test passes while the
// expectation in EXPECT_NONFATAL_FAILURE fails, and a fix removes that wrapper.
#include <gtest/gtest-spi.h>

#include "cluster/fault_fixture.h"
#include "cluster/grown_cluster_fixture.h"

namespace caldera {
namespace {

using KnownIssueTest = FaultFixture;

TEST_F(KnownIssueTest, ReadContinuesBehindAnyStalledWrite) {
  start_cluster({.storage_node_count = 11});
  const std::vector<nbd::Client*> clients = connect_new_volumes("stalled-", 32, 32 * kMiB);
  get_process(NodeRole::kStorage).crash();
  for (nbd::Client* const client : clients) {
    start_request(*client, nbd::Command::kWrite, kMiB, 16 * kMiB, 'a');
    run_for(2s);
  }

  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(is_answered(*clients.back(), nbd::Command::kRead, 0, kBlockSize)), "is_answered");
}

// Each new leader of the cluster group reports the node as up, which restarts `repair_delay`.
TEST_F(KnownIssueTest, RepairStartsWhileAStorageNodeAndThePreferredLeaderKeepRestarting) {
  simulation::ClusterConfiguration configuration{.storage_node_count = kFragmentCount + 1};
  configuration.metadata.cluster.leader_return_delay = 10s;
  start_with_data(configuration);
  run_for(15s);
  Process& preferred_leader = cluster->get_node(find_leader(0)).process;
  Process& storage_node = find_node_with_data().process;
  const auto restart_storage_node = [&](int count) {
    for (int index = 0; index < count; ++index) {
      storage_node.restart();
      run_for(1s);
    }
  };
  for (int count = 0; count < 4; ++count) {
    preferred_leader.crash();
    restart_storage_node(2);
    preferred_leader.restart();
    restart_storage_node(20);
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status().degraded_chunk_count, 0), "degraded_chunk_count");
  restart_storage_node(45);
  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

// The leader keeps its term, and the pause does not count towards the node timeout.
TEST_F(KnownIssueTest, StatusCountsAStorageNodeThatFailedWhileTheLeaderWasPaused) {
  start_with_data({.storage_node_count = kFragmentCount});
  run_for(15s);
  ASSERT_EQ(get_status().tolerated_data_failure_count, 3);
  const simulation::NodeList metadata_nodes = cluster->get_nodes(NodeRole::kMetadata);
  for (simulation::Node* node : metadata_nodes) {
    node->process.pause();
  }
  find_node_with_data().process.crash();
  run_for(15s);
  for (simulation::Node* node : metadata_nodes) {
    node->process.resume();
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_status().tolerated_data_failure_count, 3),
                          "tolerated_data_failure_count");
  run_for(5s);
  EXPECT_EQ(get_status().tolerated_data_failure_count, 2);
}

using GrownClusterKnownIssueTest = management::GrownClusterFixture;

TEST_F(GrownClusterKnownIssueTest, RestartedShardServesWithoutTheClusterGroup) {
  nbd::Client& client = connect(start_cluster_with_remote_shard());
  apply_to_nodes({0, 1, 2}, &Process::crash);
  run_for(10s);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  apply_to_nodes({3, 4, 5}, &Process::crash);
  apply_to_nodes({3, 4, 5}, &Process::restart);
  const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(1min);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reply.has_value()), "reply");
  apply_to_nodes({0, 1, 2}, &Process::restart);
  EXPECT_TRUE(wait_for_reply(reply));
}

// The idle groups pass their own checks on the old disks, and stop waiting for the halted shard
// while it has no leader. They then publish positions that the current disks lack.
TEST_F(GrownClusterKnownIssueTest, CurrentDisksServeAfterARolledBackShardHadNoLeader) {
  nbd::Client& client = connect(start_cluster_with_remote_shard());
  run_for(1min);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(1s);
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  run_for(5s);
  expect_problem(management::Health::kUnavailable, "was rolled back");
  apply_to_nodes({3, 4, 5}, &Process::crash);
  run_for(10s);
  restart_nodes(NodeRole::kMetadata, current_images);
  run_for(1min);

  EXPECT_NONFATAL_FAILURE(expect_healthy(), "was rolled back");
  force_quorum();
  run_for(1min);
  EXPECT_EQ(read_block(connect(attach_volume("remote")), 0), make_block('b'));
}

using RecoveryKnownIssueTest = management::DisasterRecoveryTest;

TEST_F(RecoveryKnownIssueTest, RestoredBackupReadsABlockThatWasDestagedSince) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  back_up();
  destage_volume();
  restore_onto_blank_disks();

  const std::string block = read_block(open_volume(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(block, make_block('a')), management::kIoError);
}

}  // namespace
}  // namespace caldera
