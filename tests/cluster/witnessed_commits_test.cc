// From format version 4, witnesses store a shard's commits during the Raft round.
#include <ranges>

#include "base/counters.h"
#include "cluster/metadata_loss_fixture.h"
#include "management/volumes.h"
#include "metadata/recovery/witnesses.h"
#include "protocol/history_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera {
namespace {

using management::Health;

class WitnessedCommitsTest : public MetadataLossFixture {
 protected:
  void start_cluster_with_storage_nodes(size_t count) {
    simulation::ClusterConfiguration configuration{.metadata_node_count = kMetadataNodeCount};
    configuration.storage_node_count = count;
    GatewayFixture::start_cluster(configuration);
    run_for(3s);
  }

  void apply_to_role(NodeRole role, void (Process::*action)()) {
    for (simulation::Node* node : cluster->get_nodes(role)) {
      (node->process.*action)();
    }
  }

  // The metadata nodes get `images`. No gateway remembers a commit.
  void restart_after_power_loss(const Images& images, bool starts_storage_nodes = true) {
    apply_to_role(NodeRole::kMetadata, &Process::lose_power);
    apply_to_role(NodeRole::kStorage, &Process::lose_power);
    restart_nodes(NodeRole::kGateway);
    restart_nodes(NodeRole::kMetadata, images);
    if (starts_storage_nodes) {
      apply_to_role(NodeRole::kStorage, &Process::restart);
    }
  }

  // Returns the metadata disks from before an acknowledged write of 'b' to block 0.
  Images write_after_copy() {
    nbd::Client& client = connect(volume_uri);
    EXPECT_TRUE(write_block(client, 0, 'a'));
    run_for(20ms);
    Images images = save_images();
    EXPECT_TRUE(write_block(client, 0, 'b'));
    return images;
  }

  void apply_to_followers(void (Process::*action)()) {
    for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      if (node->get_name() != cluster->get_monitor().get_last_commit_host()) {
        (node->process.*action)();
      }
    }
  }

  // Returns the reply to a write of 'b' to block 0, whose commit waits for the paused followers.
  const Reply& start_unreplicated_write() {
    nbd::Client& client = connect(volume_uri);
    EXPECT_TRUE(write_block(client, 0, 'a'));
    run_for(1s);
    apply_to_followers(&Process::pause);
    const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'b');
    run_for(30ms);
    EXPECT_FALSE(reply);
    return reply;
  }

  // Returns whether the write succeeds if no witness hears anything after the Raft round began.
  bool is_acknowledged_without_third_round() {
    const Reply& reply = start_unreplicated_write();
    const simulation::MessageInterceptor interceptor(
        *cluster, [](const simulation::InterceptedMessage& message) {
          if (message.method_id != methods::kClaimHistory.id) {
            message.deliver();
          }
        });
    apply_to_followers(&Process::resume);
    run_for(1s);
    return reply && *reply;
  }
};

TEST_F(WitnessedCommitsTest, AWriteHasNoRoundAfterRaft) {
  start_cluster();
  EXPECT_TRUE(is_acknowledged_without_third_round());
}

TEST_F(WitnessedCommitsTest, FormatVersion3KeepsTheThirdRound) {
  start_cluster(kFormatVersion3);
  EXPECT_FALSE(is_acknowledged_without_third_round());
}

TEST_F(WitnessedCommitsTest, ACommitGoesToEightWitnesses) {
  constexpr size_t kWriteCount = 200;
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  size_t claim_count = 0;
  const simulation::MessageInterceptor interceptor(
      *cluster, [&](const simulation::InterceptedMessage& message) {
        claim_count += message.is_request && message.method_id == methods::kClaimHistory.id ? 1 : 0;
        message.deliver();
      });
  for (size_t index = 0; index < kWriteCount; ++index) {
    ASSERT_TRUE(write_block(client, 0, 'b'));
  }
  EXPECT_GE(claim_count, 8 * kWriteCount);
  EXPECT_LT(claim_count, 9 * kWriteCount);
}

TEST_F(WitnessedCommitsTest, OneCommitWaitsForAPausedWitness) {
  start_cluster_with_storage_nodes(2 * kWitnessCount);
  nbd::Client& client = connect(volume_uri);
  ClusterClient& cluster_client = cluster->make_context().cluster;
  ASSERT_TRUE(run(cluster_client.refresh_view()));
  const auto nodes = cluster_client.get_storage_nodes();
  ASSERT_TRUE(write_block(client, 0, 'a'));
  for (const NodeId node : select_fixed_witnesses(ShardId(1), nodes) | std::views::take(3)) {
    cluster->get_node(nodes.at(node).info.name()).process.pause();
  }
  const uint64_t late_count = read_counters()["late_witnessed_commits"];
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(wait_for_reply(start_request(client, nbd::Command::kWriteZeroes, 0, kBlockSize)));
  }
  EXPECT_LE(read_counters()["late_witnessed_commits"], late_count + 1);
}

TEST_F(WitnessedCommitsTest, ACommitThatAllReplicasHaveLostIsReplayed) {
  start_cluster();
  restart_after_power_loss(write_after_copy());
  run_for(30s);
  expect_healthy();
  EXPECT_EQ(get_counter("log.commits_replayed_from_witnesses"), 1);
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
}

TEST_F(WitnessedCommitsTest, AGatewayThatKnowsALostCommitDoesNotPreventItsReplay) {
  start_cluster();
  const Images images = write_after_copy();
  // The gateway's renewals reach the new leader before any witness answers.
  apply_to_role(NodeRole::kStorage, &Process::lose_power);
  restart_nodes(NodeRole::kMetadata, images);
  run_for(5s);
  apply_to_role(NodeRole::kStorage, &Process::restart);
  run_for(30s);
  ASSERT_THAT(get_status().problems, testing::IsEmpty());
  EXPECT_GT(get_counter("log.commits_replayed_from_witnesses"), 0);
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
}

TEST_F(WitnessedCommitsTest, TheSessionOfALostCommitOutlastsALateConfirmation) {
  start_cluster();
  restart_after_power_loss(write_after_copy(), /*starts_storage_nodes=*/false);
  run_for(60s);
  restart_nodes(NodeRole::kMetadata);
  run_for(60s);
  apply_to_role(NodeRole::kStorage, &Process::restart);
  run_for(30s);
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
}

TEST_F(WitnessedCommitsTest, AnyFourFixedWitnessesHaveALostCommit) {
  start_cluster_with_storage_nodes(2 * kWitnessCount);
  ClusterClient& cluster_client = cluster->make_context().cluster;
  ASSERT_TRUE(run(cluster_client.refresh_view()));
  const auto nodes = cluster_client.get_storage_nodes();
  restart_after_power_loss(write_after_copy());
  for (const NodeId node : select_fixed_witnesses(ShardId(1), nodes) | std::views::take(7)) {
    cluster->get_node(nodes.at(node).info.name()).process.crash();
  }
  run_for(30s);
  EXPECT_EQ(get_counter("log.commits_replayed_from_witnesses"), 1);
  restart_nodes(NodeRole::kStorage);
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
}

TEST_F(WitnessedCommitsTest, ALongerRollbackHalts) {
  start_cluster();
  const Images images = write_after_copy();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'c'));
  restart_after_power_loss(images);
  run_for(30s);
  expect_problem(Health::kUnavailable, "rolled back: storage node");
}

TEST_F(WitnessedCommitsTest, ACommitThatOnlyTheWitnessesHaveStoredHaltsNothing) {
  start_cluster();
  start_unreplicated_write();
  restart_after_power_loss({});
  run_for(30s);
  expect_healthy();
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
}

// The parameter is the time from the copy of the metadata disks to the power loss.
class RollbackUnderLoadTest : public WitnessedCommitsTest,
                              public testing::WithParamInterface<int> {};

TEST_P(RollbackUnderLoadTest, LosesNoAcknowledgedWriteSilently) {
  constexpr uint64_t kBlockCount = 128;
  start_cluster();
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {"other"}, kMiB)));
  const std::array uris{volume_uri, attach_volume("other")};
  const std::array clients{&connect(uris[0]), &connect(uris[1])};
  for (nbd::Client* client : clients) {
    ASSERT_TRUE(write_block(*client, kBlockCount, 'a'));
  }
  run_for(1s);
  std::vector<const Reply*> replies;
  Images images;
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    if (block == kBlockCount - 1 - GetParam()) {
      images = save_images();
    }
    replies.push_back(&start_request(*clients[block % 2], nbd::Command::kWrite, block * kBlockSize,
                                     kBlockSize, 'b'));
    run_for(100us);
  }
  std::vector<uint64_t> acknowledged_blocks;
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    if (*replies[block] && **replies[block]) {
      acknowledged_blocks.push_back(block);
    }
  }
  ASSERT_FALSE(acknowledged_blocks.empty());
  restart_after_power_loss(GetParam() == 0 ? Images() : images);
  run_for(30s);
  if (GetParam() != 0 && get_status().health == Health::kUnavailable) {
    expect_problem(Health::kUnavailable, "rolled back: storage node");
    return;
  }
  expect_healthy();
  const std::array readers{&connect(uris[0]), &connect(uris[1])};
  for (const uint64_t block : acknowledged_blocks) {
    ASSERT_EQ(read_block(*readers[block % 2], block), make_block('b')) << block;
  }
}

INSTANTIATE_TEST_SUITE_P(TenthsOfMilliseconds, RollbackUnderLoadTest, testing::Range(0, 32, 2));

}  // namespace
}  // namespace caldera
