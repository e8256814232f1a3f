// Rollbacks of the metadata that the running storage nodes have not heard of.
#include <ranges>

#include "management/recovery.h"
#include "metadata/recovery/witnesses.h"
#include "protocol/history_methods.h"
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"
#include "simulation/nbd_requests.h"
#include "unit/gateway/metadata_loss_fixture.h"

namespace caldera {
namespace {

using management::Health;

class RollbackWitnessesTest : public MetadataLossFixture {
 protected:
  // Drops the positions that `sender` publishes, or those of all nodes if it is empty.
  void drop_claims(const std::string& sender = {}) {
    interceptor.emplace(*cluster, [sender](const simulation::InterceptedMessage& message) {
      const bool is_claim = message.method_id == methods::kClaimHistory.id ||
                            message.method_id == methods::kFindGarbage.id;
      if (!is_claim ||
          (!sender.empty() && message.client_host != sender && message.server_host != sender)) {
        message.deliver();
      }
    });
  }

  // Writes 'b' to block 0, and restarts all nodes on disks without that write, of which only the
  // gateway then knows. Returns the current metadata and storage disks.
  std::pair<Images, Images> lose_write_on_all_disks(nbd::Client& client) {
    EXPECT_TRUE(write_block(client, 0, 'a'));
    run_for(3s);
    const Images old_images = save_images();
    const Images old_storage_images = save_images(NodeRole::kStorage);
    EXPECT_TRUE(write_block(client, 0, 'b'));
    std::pair current_images{save_images(), save_images(NodeRole::kStorage)};
    restart_nodes(NodeRole::kMetadata, old_images);
    restart_nodes(NodeRole::kStorage, old_storage_images);
    return current_images;
  }

  // Returns the stopped processes.
  std::vector<Process*> stop_witnesses(size_t count) {
    ClusterClient& cluster_client = cluster->make_context().cluster;
    EXPECT_TRUE(run(cluster_client.refresh_view()));
    const auto nodes = cluster_client.get_storage_nodes();
    std::vector<Process*> processes;
    for (const NodeId witness : select_witnesses(ShardId(1), nodes) | std::views::take(count)) {
      processes.push_back(&cluster->get_node(nodes.at(witness).info.name()).process);
      processes.back()->crash();
    }
    return processes;
  }

  std::optional<simulation::MessageInterceptor> interceptor;
};

TEST_F(RollbackWitnessesTest, AGatewayDoesNotResumeWithoutItsOwnCommit) {
  start_cluster(kFormatVersion2);
  nbd::Client& client = connect(volume_uri);
  const auto [metadata_images, storage_images] = lose_write_on_all_disks(client);
  const Reply& stalled = start_request(client, nbd::Command::kWrite, kBlockSize, kBlockSize, 'c');
  run_for(30s);
  EXPECT_FALSE(stalled);
  expect_problem(Health::kUnavailable, "rolled back: gateway gateway-0");

  restart_nodes(NodeRole::kMetadata, metadata_images);
  restart_nodes(NodeRole::kStorage, storage_images);
  EXPECT_TRUE(wait_for_reply(stalled));
  run_for(30s);
  ASSERT_THAT(get_status().problems, testing::IsEmpty());
  EXPECT_EQ(read_block(client, 0).front(), 'b');
}

TEST_F(RollbackWitnessesTest, TheReportOfAnIdleGatewayOutlastsRestartsUntilAQuorumIsForced) {
  start_cluster();
  lose_write_on_all_disks(connect(volume_uri));
  run_for(5s);
  restart_nodes(NodeRole::kGateway);
  restart_nodes(NodeRole::kMetadata);
  run_for(10s);
  expect_problem(Health::kUnavailable, "rolled back: gateway gateway-0");

  auto plan = run(management::plan_forced_quorum(cluster->make_context(), nullptr));
  ASSERT_TRUE(plan);
  ASSERT_TRUE(run(management::execute_recovery(cluster->make_context(), *std::move(plan))));
  EXPECT_EQ(read_block(connect(attach_volume(kVolume)), 0).front(), 'a');
}

TEST_F(RollbackWitnessesTest, APowerLossAtTheAcknowledgementLeavesEvidenceOfTheCommit) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  run_for(20ms);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(client, 0, 'b'));
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.lose_power();
    node->process.restart();
  }
  restart_nodes(NodeRole::kGateway);
  restart_nodes(NodeRole::kMetadata, old_images);
  run_for(30s);
  expect_problem(Health::kUnavailable, "rolled back: storage node");
}

TEST_F(RollbackWitnessesTest, ANewHolderDoesNotServeAnUnwitnessedCommit) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  drop_claims();
  start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(500ms);
  restart_nodes(NodeRole::kGateway);
  Process& process = cluster->get_client();
  auto& connection = process.create<std::optional<Result<std::unique_ptr<nbd::Client>>>>();
  process.spawn(store_result(
      simulation::connect_with_retries(process.get_runtime().network, volume_uri), connection));
  run_for(10s);
  EXPECT_FALSE(connection);
  interceptor.reset();
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
}

TEST_F(RollbackWitnessesTest, ALeaderThatCannotPublishIsReplaced) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  run_for(3s);
  const Images old_images = save_images();
  drop_claims(cluster->get_monitor().get_last_commit_host());
  for (int write_count = 0; write_count < 6; ++write_count) {
    ASSERT_TRUE(write_block(client, 0, 'b'));
    run_for(1s);
  }
  restart_nodes(NodeRole::kGateway);
  restart_nodes(NodeRole::kMetadata, old_images);
  interceptor.reset();
  run_for(10s);
  expect_problem(Health::kUnavailable, "rolled back: storage node");
}

TEST_F(RollbackWitnessesTest, WritesWaitWhileNoLeaderCanPublish) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  drop_claims();
  const Reply& stalled = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(25s);
  EXPECT_FALSE(stalled);
  expect_problem(Health::kUnavailable, "cannot store its position on the storage nodes");
  interceptor.reset();
  EXPECT_TRUE(wait_for_reply(stalled));
}

TEST_F(RollbackWitnessesTest, NodesThatWereNotToldDoNotConfirmAHistory) {
  GatewayFixture::start_cluster({.storage_node_count = 2 * kWitnessCount});
  nbd::Client& client = connect(volume_uri);
  run_for(3s);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(500ms);

  stop_witnesses(kWitnessCount);
  restart_nodes(NodeRole::kGateway);
  restart_nodes(NodeRole::kMetadata, old_images);
  run_for(30s);
  expect_problem(Health::kUnavailable, "confirm that the metadata is current");

  restart_nodes(NodeRole::kStorage);
  run_for(10s);
  expect_problem(Health::kUnavailable, "was rolled back");
}

TEST_F(RollbackWitnessesTest, FixedWitnessesThatWereDownDoNotConfirmAHistory) {
  GatewayFixture::start_cluster({.storage_node_count = 2 * kWitnessCount});
  nbd::Client& client = connect(volume_uri);
  const std::vector<Process*> uninformed_processes = stop_witnesses(kMaxSilentWitnessCount);
  run_for(15s);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(500ms);

  stop_witnesses(kWitnessCount);
  restart_nodes(NodeRole::kGateway);
  restart_nodes(NodeRole::kMetadata, old_images);
  std::ranges::for_each(uninformed_processes, &Process::restart);
  run_for(30s);
  expect_problem(Health::kUnavailable, "confirm that the metadata is current");

  restart_nodes(NodeRole::kStorage);
  run_for(10s);
  expect_problem(Health::kUnavailable, "was rolled back");
}

TEST_F(RollbackWitnessesTest, AColdStartNeedsOnlyFourFixedWitnesses) {
  GatewayFixture::start_cluster({.storage_node_count = 2 * kWitnessCount});
  stop_witnesses(kWitnessCount - kMinInformedWitnessCount);
  restart_nodes(NodeRole::kMetadata);
  run_for(30s);
  ASSERT_EQ(get_status().health, Health::kDegraded);
  EXPECT_TRUE(write_block(connect(volume_uri), 0, 'a'));
}

TEST_F(RollbackWitnessesTest, AColdStartEndsWithoutAnyFixedWitness) {
  GatewayFixture::start_cluster({.storage_node_count = 2 * kWitnessCount});
  stop_witnesses(kWitnessCount);
  restart_nodes(NodeRole::kMetadata);
  run_for(11min);
  ASSERT_EQ(get_status().health, Health::kDegraded);
  EXPECT_TRUE(write_block(connect(volume_uri), 0, 'a'));
}

TEST_F(RollbackWitnessesTest, AnIdleGatewayReportsTheLossOfItsSession) {
  start_cluster();
  const Images metadata_images = save_images();
  const Images storage_images = save_images(NodeRole::kStorage);
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  restart_nodes(NodeRole::kMetadata, metadata_images);
  restart_nodes(NodeRole::kStorage, storage_images);
  run_for(10s);
  expect_problem(Health::kUnavailable, "rolled back: gateway gateway-0");
}

}  // namespace
}  // namespace caldera
