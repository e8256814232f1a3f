// Rollbacks of the metadata that the running storage nodes have not heard of.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "cluster/grown_cluster_fixture.h"
#include "cluster/metadata_loss_fixture.h"
#include "management/attachments.h"
#include "management/recovery/recovery.h"
#include "management/schedules.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "metadata/recovery/witnesses.h"
#include "metadata/storage_node_exchange.h"
#include "protocol/history_methods.h"
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"
#include "simulation/nbd_requests.h"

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

  // The same with a write of `length` bytes, whose fragments are on other nodes than the witnesses.
  // Only the metadata nodes and the witnesses get old disks. Returns the current metadata disks.
  Images lose_write_on_witness_disks(nbd::Client& client, uint32_t length) {
    const std::vector<simulation::Node*> witnesses = list_witnesses();
    for (const simulation::Node* node : witnesses) {
      cluster->get_simulator().get_links().block_link(get_process(NodeRole::kGateway).get_name(),
                                                      node->get_name());
    }
    EXPECT_TRUE(write_block(client, 0, 'a'));
    run_for(3s);
    const Images old_images = save_images();
    Images witness_images;
    for (const simulation::Node* node : witnesses) {
      witness_images.push_back(node->disk->save_image());
    }
    EXPECT_TRUE(wait_for_reply(start_request(client, nbd::Command::kWrite, 0, length, 'b')));
    Images current_images = save_images();
    restart_nodes(NodeRole::kMetadata, old_images);
    for (size_t index = 0; index < witnesses.size(); ++index) {
      witnesses[index]->process.crash();
      witnesses[index]->disk->restore_image(witness_images[index]);
      witnesses[index]->process.restart();
    }
    return current_images;
  }

  std::vector<simulation::Node*> list_witnesses() {
    ClusterClient& cluster_client = cluster->make_context().cluster;
    EXPECT_TRUE(run(cluster_client.refresh_view()));
    const auto nodes = cluster_client.get_storage_nodes();
    std::vector<simulation::Node*> witnesses;
    for (const NodeId witness : select_witnesses(ShardId(1), nodes)) {
      witnesses.push_back(&cluster->get_node(nodes.at(witness).info.name()));
    }
    return witnesses;
  }

  // Returns the stopped processes.
  std::vector<Process*> stop_witnesses(size_t count) {
    std::vector<Process*> processes;
    for (simulation::Node* node : list_witnesses() | std::views::take(count)) {
      processes.push_back(&node->process);
      node->process.crash();
    }
    return processes;
  }

  // Restarts the metadata nodes on `old_images` at the instant of a power loss.
  void expect_detected_rollback(const Images& old_images) {
    for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
      node->process.lose_power();
      node->process.restart();
    }
    restart_nodes(NodeRole::kGateway);
    restart_nodes(NodeRole::kMetadata, old_images);
    run_for(30s);
    expect_problem(Health::kUnavailable, "rolled back: storage node");
  }

  // The result tells whether `change` has succeeded, once it has ended.
  template <typename T>
  const std::optional<bool>& start_change(Task<Result<T>> change) {
    auto& outcome = cluster->get_client().create<std::optional<bool>>();
    cluster->get_client().spawn(store_result(check_success(std::move(change)), outcome));
    return outcome;
  }

  template <typename T>
  static Task<bool> check_success(Task<Result<T>> change) {
    co_return (co_await change).has_value();
  }

  void restart_last_shard_leader() {
    Process& process = cluster->get_node(cluster->get_monitor().get_last_commit_host()).process;
    process.crash();
    process.restart();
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

// For format version 4, see WitnessedCommitsTest.
TEST_F(RollbackWitnessesTest, APowerLossAtTheAcknowledgementLeavesEvidenceOfTheCommit) {
  start_cluster(kFormatVersion3);
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  run_for(20ms);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(client, 0, 'b'));
  expect_detected_rollback(old_images);
}

TEST_F(RollbackWitnessesTest, APowerLossAtTheAcknowledgementLeavesEvidenceOfASnapshot) {
  start_cluster();
  const Images old_images = save_images();
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{kVolume, "snapshot"}})));
  expect_detected_rollback(old_images);
}

TEST_F(RollbackWitnessesTest, APowerLossAtTheAcknowledgementLeavesEvidenceOfASchedule) {
  start_cluster();
  const Images old_images = save_images();
  ASSERT_TRUE(
      run(management::set_schedule(cluster->make_context(), {.name = "daily", .keep_count = 1})));
  expect_detected_rollback(old_images);
}

TEST_F(RollbackWitnessesTest, ChangesOfDataWaitForFourWitnesses) {
  start_cluster();
  const std::vector<std::string> names{"snapshot", "rollback", "resize",
                                       "rename",   "protect",  "attach"};
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), names, kMiB)));
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{"rollback", "base"}})));
  const auto storage_nodes = cluster->get_nodes(NodeRole::kStorage);
  for (simulation::Node* node : storage_nodes | std::views::drop(kMaxSilentWitnessCount)) {
    node->process.crash();
  }
  run_for(10s);
  const management::Context context = cluster->make_context();
  const std::vector<const std::optional<bool>*> outcomes{
      &start_change(management::create_snapshots(context, {{"snapshot", "first"}})),
      &start_change(management::create_snapshot_of_all_volumes(context, "all")),
      &start_change(management::roll_back_snapshot(context, {"rollback", "base"})),
      &start_change(management::resize_volume(context, "resize", 2 * kMiB)),
      &start_change(management::rename_volume(context, "rename", "renamed")),
      &start_change(management::attach_volumes(context, {"attach"}, {})),
      &start_change(management::set_volumes_protected(context, {"protect"}, true))};
  run_for(10s);
  EXPECT_THAT(outcomes, testing::Each(testing::Pointee(std::nullopt)));
  storage_nodes.back()->process.restart();
  run_for(15s);
  EXPECT_THAT(outcomes, testing::Each(testing::Pointee(std::optional(true))));
}

TEST_F(RollbackWitnessesTest, AChangeThatTimesOutWithoutWitnessesSaysThatItIsApplied) {
  start_cluster();
  for (simulation::Node* node :
       cluster->get_nodes(NodeRole::kStorage) | std::views::drop(kMaxSilentWitnessCount)) {
    node->process.crash();
  }
  const auto make_context = [this] {
    management::Context context = cluster->make_context();
    context.deadline = cluster->get_client().get_clock().get_time() + 10s;
    return context;
  };

  for (const Status& status :
       {run(management::create_snapshots(make_context(), {{kVolume, "first"}})),
        run(management::set_volumes_protected(make_context(), {kVolume}, true)),
        run(management::rename_volume(make_context(), kVolume, "renamed"))}) {
    ASSERT_TRUE(has_error(status, ErrorCode::kUnavailable));
    EXPECT_THAT(status.error().message,
                testing::HasSubstr("is applied, and waits for the storage nodes"));
  }
  EXPECT_THAT(run(management::list_snapshots(make_context(), "renamed")).value(),
              testing::SizeIs(1));
}

// A known issue: see "What remains" in journal/bugs/unwitnessed-commit.md.
TEST_F(RollbackWitnessesTest, ARollbackOfAllMetadataDisksUndoesACreationWithoutAnyWitness) {
  start_cluster();
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.crash();
  }
  run_for(10s);
  const Images old_images = save_images();
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {"created"}, kMiB)));
  restart_nodes(NodeRole::kMetadata, old_images);
  restart_nodes(NodeRole::kStorage);
  run_for(30s);
  const size_t volume_count = run(management::list_volumes(cluster->make_context())).value().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(volume_count, 2), "Which is: 1");
}

TEST_F(RollbackWitnessesTest, ADiscardWaitsForFourWitnesses) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  const auto storage_nodes = cluster->get_nodes(NodeRole::kStorage);
  for (simulation::Node* node : storage_nodes | std::views::drop(kMaxSilentWitnessCount)) {
    node->process.crash();
  }
  run_for(10s);
  const Reply& reply = start_request(client, nbd::Command::kWriteZeroes, 0, kBlockSize);
  run_for(30s);
  EXPECT_FALSE(reply);
  storage_nodes.back()->process.restart();
  ASSERT_TRUE(wait_for_reply(reply));
  restart_last_shard_leader();
  restart_nodes(NodeRole::kGateway);
  EXPECT_EQ(read_block(connect(attach_volume(kVolume)), 0), make_block(0));
}

// A read of the zeros would be undone, unnoticed, by a rollback of all metadata disks.
TEST_F(RollbackWitnessesTest, AnOpenAfterAnUnwitnessedDiscardWaitsForFourWitnesses) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.crash();
  }
  start_request(client, nbd::Command::kWriteZeroes, 0, kBlockSize);
  run_for(10s);
  restart_nodes(NodeRole::kGateway);
  run_for(2s);

  Process& process = cluster->get_client();
  auto& connection = process.create<std::optional<Result<std::unique_ptr<nbd::Client>>>>();
  process.spawn(
      store_result(nbd::Client::connect(process.get_runtime().network, volume_uri), connection));
  run_for(30s);
  if (connection && *connection) {
    const Reply& reply = start_request(***connection, nbd::Command::kRead, 0, kBlockSize);
    run_for(30s);
    EXPECT_FALSE(reply);
  }
  restart_nodes(NodeRole::kStorage);
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block(0));
}

TEST_F(RollbackWitnessesTest, LeadershipStaysIfTheWitnessesHaveFailed) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  for (int phase = 0; phase < 10; ++phase) {
    ASSERT_TRUE(write_block(client, 0, 'a'));
    for (simulation::Node* node :
         cluster->get_nodes(NodeRole::kStorage) | std::views::drop(kMaxSilentWitnessCount)) {
      node->process.crash();
    }
    const Reply& reply = start_request(client, nbd::Command::kWriteZeroes, 0, kBlockSize);
    run_for(10s);
    restart_nodes(NodeRole::kStorage);
    ASSERT_TRUE(wait_for_reply(reply));
    run_for(20s + phase * 130ms);
  }
  EXPECT_EQ(get_counter("log.leadership_leaves_a_node_that_cannot_reach_its_witnesses"), 0);
}

TEST_F(RollbackWitnessesTest, AnIdleVolumeOpensWhileNoLeaderCanPublish) {
  GatewayFixture::start_cluster();
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {"other"}, kMiB)));
  const nbd::Uri other_uri = attach_volume("other");
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  run_for(2s);
  restart_nodes(NodeRole::kGateway);
  nbd::Client& other_client = connect(other_uri);
  drop_claims();
  start_request(other_client, nbd::Command::kWrite, 0, kBlockSize, 'o');
  run_for(20s);
  const auto client = run(run_until_deadline(
      simulation::connect_with_retries(cluster->get_client().get_runtime().network, volume_uri),
      cluster->get_client().get_clock().get_time() + 20s));
  ASSERT_TRUE(client.has_value());
}

TEST_F(RollbackWitnessesTest, AGatewayKeepsTheFragmentsOfALostCommitFromBeingDeleted) {
  GatewayFixture::start_cluster({.storage_node_count = 2 * kWitnessCount + 2});
  // The old history lacks the chunk of this write.
  const Images current_images = lose_write_on_witness_disks(connect(volume_uri), 256 * kKiB);
  run_for(60s);
  expect_problem(Health::kUnavailable, "rolled back: gateway gateway-0");

  cluster->get_simulator().get_links().heal();
  restart_nodes(NodeRole::kMetadata, current_images);
  run_for(30s);
  restart_nodes(NodeRole::kGateway);
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
}

TEST_F(RollbackWitnessesTest, AGatewayResumesOnTheSurvivingFragmentsOfALostCommit) {
  simulation::ClusterConfiguration configuration{.metadata_node_count = kMetadataNodeCount};
  configuration.storage_node_count = 2 * kWitnessCount + 2;
  configuration.metadata.cluster.initial_format_version = kFormatVersion2;
  GatewayFixture::start_cluster(configuration);
  nbd::Client& client = connect(volume_uri);
  const Images current_images = lose_write_on_witness_disks(client, kBlockSize);
  const Reply& stalled = start_request(client, nbd::Command::kWrite, kBlockSize, kBlockSize, 'c');
  run_for(30s);
  EXPECT_FALSE(stalled);
  expect_problem(Health::kUnavailable, "rolled back: gateway gateway-0");

  cluster->get_simulator().get_links().heal();
  restart_nodes(NodeRole::kMetadata, current_images);
  EXPECT_TRUE(wait_for_reply(stalled));
  run_for(30s);
  ASSERT_THAT(get_status().problems, testing::IsEmpty());
  EXPECT_EQ(read_block(client, 0).front(), 'b');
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

TEST_F(RollbackWitnessesTest, AClusterLeaderThatCannotPublishAChangeIsReplaced) {
  start_cluster();
  drop_claims(get_process(NodeRole::kMetadata).get_name());  // The preferred leader.
  for (const char* name : {"hourly", "daily", "weekly"}) {
    const auto& outcome = start_change(
        management::set_schedule(cluster->make_context(), {.name = name, .keep_count = 1}));
    run_for(30s);
    ASSERT_EQ(outcome, true);
  }
}

TEST_F(RollbackWitnessesTest, LeadershipReturnsOnlyToANodeThatCanPublish) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  drop_claims(get_process(NodeRole::kMetadata, 1).get_name());  // The preferred leader.
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(write_block(client, 0, 'a'));
    run_for(40s);
  }
  EXPECT_EQ(get_counter("log.leadership_leaves_a_node_that_cannot_reach_its_witnesses"), 1);

  const auto return_count = get_counter("log.leadership_returned");
  interceptor.reset();
  run_for(40s);
  EXPECT_EQ(get_counter("log.leadership_returned"), return_count + 1);
}

TEST_F(RollbackWitnessesTest, AClusterLeaderStaysUntilFailedWitnessesCountAsDown) {
  simulation::ClusterConfiguration configuration;
  configuration.metadata.cluster.node_timeout = 9s;  // That of over 1,100 nodes.
  GatewayFixture::start_cluster(configuration);
  for (simulation::Node* node :
       cluster->get_nodes(NodeRole::kStorage) | std::views::drop(kMaxSilentWitnessCount)) {
    node->process.crash();
  }
  const auto& outcome = start_change(
      management::set_schedule(cluster->make_context(), {.name = "daily", .keep_count = 1}));
  run_for(30s);
  EXPECT_EQ(outcome, true);
  EXPECT_EQ(get_counter("log.leadership_leaves_a_node_that_cannot_reach_its_witnesses"), 0);
}

TEST_F(RollbackWitnessesTest, WritesWaitWhileNoLeaderCanPublish) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  drop_claims();
  const Reply& stalled = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(20s);
  const Reply& later = start_request(client, nbd::Command::kWrite, kBlockSize, kBlockSize, 'c');
  run_for(5s);
  EXPECT_FALSE(stalled);
  EXPECT_FALSE(later);
  expect_problem(Health::kUnavailable, "cannot store its position on the storage nodes");
  interceptor.reset();
  EXPECT_TRUE(wait_for_reply(stalled));
  EXPECT_TRUE(wait_for_reply(later));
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
  run_for(11min);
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

// A known issue: see "What remains" in journal/bugs/uninformed-witnesses.md.
TEST_F(RollbackWitnessesTest, ARollbackIsDetectedOnlyOnceAWitnessOfTheLostWriteStarts) {
  GatewayFixture::start_cluster({.storage_node_count = 2 * kWitnessCount});
  nbd::Client& client = connect(volume_uri);
  const std::vector<Process*> uninformed_processes = stop_witnesses(kWitnessCount);
  run_for(15s);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(client, 0, 'b'));

  stop_witnesses(kWitnessCount);
  restart_nodes(NodeRole::kGateway);
  restart_nodes(NodeRole::kMetadata, old_images);
  std::ranges::for_each(uninformed_processes, &Process::restart);
  run_for(30s);
  const bool is_read_stale = read_block(connect(volume_uri), 0) == std::string(kBlockSize, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_read_stale), "is_read_stale");

  restart_nodes(NodeRole::kStorage);
  run_for(30s);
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

TEST_F(RollbackWitnessesTest, AForcedQuorumEndsAColdStartWithoutAnyFixedWitness) {
  GatewayFixture::start_cluster({.storage_node_count = 2 * kWitnessCount});
  stop_witnesses(kWitnessCount);
  restart_nodes(NodeRole::kMetadata);
  run_for(30s);
  expect_problem(Health::kUnavailable,
                 "Only if they are lost, run 'caldera metadata force-quorum'");
  auto plan = run(management::plan_forced_quorum(cluster->make_context(), nullptr));
  ASSERT_TRUE(plan);
  ASSERT_TRUE(run(management::execute_recovery(cluster->make_context(), *std::move(plan))));
  ASSERT_EQ(get_status().health, Health::kDegraded);
  EXPECT_TRUE(write_block(connect(attach_volume(kVolume)), 0, 'a'));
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

class RemoteShardWitnessesTest : public management::GrownClusterFixture {
 protected:
  // Stops the cluster group, and writes after the restart of each of the metadata nodes `indexes`.
  void write_through_restarts(nbd::Client& client, const Indexes& indexes) {
    apply_to_nodes({0, 1, 2}, &Process::crash);
    for (const size_t index : indexes) {
      apply_to_nodes({index}, &Process::crash);
      apply_to_nodes({index}, &Process::restart);
      for (int write_count = 0; write_count < 4; ++write_count) {
        run_for(10s);
        ASSERT_TRUE(write_block(client, 0, 'w'));
      }
    }
  }
};

TEST_F(RemoteShardWitnessesTest, WritesContinueThroughRestartsWithoutTheClusterGroup) {
  write_through_restarts(connect(start_cluster_with_remote_shard()), {3, 4, 5, 3});
}

TEST_F(RemoteShardWitnessesTest, AMajorityRestartsBesideOneReplicaThatHasAView) {
  nbd::Client& client = connect(start_cluster_with_remote_shard());
  apply_to_nodes({0, 1, 2}, &Process::crash);
  for (int restart_count = 0; restart_count < 6; ++restart_count) {
    apply_to_nodes({3, 4}, &Process::crash);
    run_for(2s);
    apply_to_nodes({3, 4}, &Process::restart);
    ASSERT_TRUE(write_block(client, 0, 'w'));
  }
}

// The shard has been idle since its disks were copied, so its own witnesses would confirm it.
TEST_F(RemoteShardWitnessesTest, AnIdleShardOnOldDisksWaitsForALateClusterGroup) {
  nbd::Client& client = connect(start_cluster_with_remote_shard());
  run_for(1min);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  apply_to_nodes({0, 1, 2, 3, 4, 5, 6}, &Process::crash);
  replace_metadata_disks({3, 4, 5}, old_images);

  const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(30s);
  replace_metadata_disks({0, 1, 2}, old_images);
  run_for(30s);
  EXPECT_FALSE(reply.has_value());
}

TEST_F(RemoteShardWitnessesTest, ALeaderThatStartedWithoutTheClusterGroupIsReplaced) {
  nbd::Client& client = connect(start_cluster_with_remote_shard());
  // Replicas of release 0.2.0 do not report the storage nodes either.
  const simulation::MessageInterceptor interceptor(
      *cluster,
      [](const simulation::InterceptedMessage& message) {
        if (message.method_id != methods::kGetKnownStorageNodes.id) {
          message.deliver();
        }
      },
      /*includes_metadata_peers=*/true);
  write_through_restarts(client, {3, 4, 3, 4});
  EXPECT_GT(get_counter("log.leadership_leaves_a_node_that_cannot_reach_its_witnesses"), 0);
}

}  // namespace
}  // namespace caldera
