// One slow disk, cut link or dead node neither delays a restart for long, nor costs a voter.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "cluster/metadata_loss_fixture.h"
#include "metadata/recovery/witnesses.h"
#include "raft/configuration.h"
#include "raft/methods.h"

namespace caldera {
namespace {

class MetadataRestartTest : public MetadataLossFixture {
 protected:
  // Writes 'a' to block 0, and sorts the metadata nodes into the shard's leader and its followers.
  void SetUp() override {
    start_cluster();
    run_for(1min);
    client = &connect(volume_uri);
    ASSERT_TRUE(write_block(*client, 0, 'a'));
    followers = cluster->get_nodes(NodeRole::kMetadata);
    leader = &cluster->get_node(cluster->get_monitor().get_last_commit_host());
    std::erase(followers, leader);
  }

  SimulatedLinks& get_links() { return cluster->get_simulator().get_links(); }

  void expect_write(Duration timeout) {
    const Reply& reply = start_request(*client, nbd::Command::kWrite, 0, kBlockSize, 'b');
    EXPECT_TRUE(cluster->get_simulator().run_until([&] { return reply.has_value(); }, timeout));
    EXPECT_TRUE(reply && *reply);
  }

  // Of the volume's shard, according to `node`.
  size_t count_voters(const simulation::Node& node) {
    const auto report = run(cluster->make_context().cluster.get_rpc().call(
        node.process.get_address(), raft::kGetHostReport, {}));
    return raft::count_voters(report.value().body.replicas(1).configuration());
  }

  nbd::Client* client = nullptr;
  simulation::Node* leader = nullptr;
  std::vector<simulation::Node*> followers;
};

TEST_F(MetadataRestartTest, ARecoveryElectionWaitsForOneSlowDisk) {
  followers.back()->disk->set_latency(3s, 3s);
  run_for(10s);
  restart_nodes(NodeRole::kMetadata);
  expect_write(5min);
}

TEST_F(MetadataRestartTest, WritesContinueAfterARestartOnSlowDisks) {
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->disk->set_latency(2s, 2s);
  }
  restart_nodes(NodeRole::kMetadata);
  expect_write(2min);
}

// A known issue: a recovery election needs the answer of every member that is not vacated.
TEST_F(MetadataRestartTest, WritesContinueAfterAPowerLossThatDestroysOneNode) {
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.lose_power();
    if (node != followers.back()) {
      node->process.restart();
    }
  }
  const Reply& reply = start_request(*client, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(1min);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reply.has_value()), "reply");
  followers.back()->process.restart();
  EXPECT_TRUE(wait_for_reply(reply));
}

TEST_F(MetadataRestartTest, TheLongestLogWinsWithoutALinkToOneMember) {
  for (simulation::Node* node : followers) {
    node->process.crash();
  }
  start_request(*client, nbd::Command::kWrite, kBlockSize, kBlockSize, 'c');
  run_for(100ms);
  get_links().partition({leader->get_name()}, {followers.back()->get_name()});
  restart_nodes(NodeRole::kMetadata);
  expect_write(30s);
  EXPECT_EQ(read_block(*client, 1), make_block('c'));
}

TEST_F(MetadataRestartTest, ALeaderThatReachesTooFewWitnessesForAConfirmationIsReplaced) {
  ASSERT_TRUE(run(cluster->make_context().cluster.refresh_view()));
  for (simulation::Node* node : followers) {
    node->process.crash();
  }
  start_request(*client, nbd::Command::kWrite, kBlockSize, kBlockSize, 'c');  // So it wins.
  run_for(100ms);
  ClusterClient& cluster_client = cluster->make_context().cluster;
  const auto& nodes = cluster_client.get_storage_nodes();
  for (const NodeId node :
       select_witnesses(ShardId(1), nodes) | std::views::take(kMaxSilentWitnessCount + 1)) {
    get_links().partition({leader->get_name()}, {nodes.at(node).info.name()});
  }
  restart_nodes(NodeRole::kMetadata);
  expect_write(30s);
  EXPECT_EQ(get_counter("log.leadership_leaves_a_node_that_cannot_reach_its_witnesses"), 1);
}

TEST_F(MetadataRestartTest, ALeaderChangeDoesNotDelayAVacancy) {
  followers.back()->process.lose_power();
  run_for(15s);
  leader->process.crash();
  leader->process.restart();
  run_for(8s);
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    if (node != followers.back()) {
      node->process.crash();
      node->process.restart();
    }
  }
  expect_write(30s);
}

TEST_F(MetadataRestartTest, ADiskFromBeforeABlankOneAnswersAsAnOldDisk) {
  const Images old_images = save_images();
  replace_metadata_disk(0, make_blank_images());
  run_for(10s);
  expect_write(30s);
  restart_nodes(NodeRole::kMetadata, {old_images.front()});
  expect_write(30s);
  run_for(1min);
  expect_healthy();
}

TEST_F(MetadataRestartTest, ALeaderWithCutLinksVacatesNoRunningMember) {
  get_links().partition({leader->get_name()}, {followers[4]->get_name(), followers[5]->get_name()});
  run_for(1min);
  EXPECT_EQ(count_voters(*leader), kMetadataNodeCount);
  followers[2]->process.lose_power();
  followers[3]->process.crash();
  followers[3]->process.restart();
  expect_write(30s);
}

TEST_F(MetadataRestartTest, AMemberThatStopsBehindACutLinkIsVacated) {
  get_links().partition({leader->get_name()}, {followers.back()->get_name()});
  run_for(1min);
  followers.back()->process.lose_power();
  run_for(22s);
  EXPECT_EQ(count_voters(*leader), kMetadataNodeCount - 1);
}

TEST_F(MetadataRestartTest, AMemberWithAStalledDiskIsVacated) {
  followers.back()->disk->set_latency(1h, 1h);
  expect_write(30s);
  run_for(25s);
  EXPECT_EQ(count_voters(*leader), kMetadataNodeCount - 1);
}

}  // namespace
}  // namespace caldera
