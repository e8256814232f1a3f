// All metadata nodes start on old or blank disks, and later on their current ones.
#include "chunk/failure_domain_map.h"
#include "cluster/metadata_loss_fixture.h"
#include "management/attachments.h"
#include "management/upgrade.h"
#include "management/volumes.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/history_methods.h"
#include "simulation/nbd_requests.h"

namespace caldera {
namespace {

using management::Health;

class MetadataRollbackTest : public MetadataLossFixture {
 protected:
  void expect_block_after_return(const Images& current_images, char value) {
    restart_nodes(NodeRole::kMetadata, current_images);
    run_for(60s);
    EXPECT_EQ(read_block(connect(volume_uri), 0), make_block(value));
    expect_healthy();
  }
};

class DiskReturnTest : public MetadataRollbackTest,
                       public testing::WithParamInterface<FormatVersion> {};

INSTANTIATE_TEST_SUITE_P(FormatVersions, DiskReturnTest,
                         testing::Values(kFormatVersion1, kFormatVersion2));

// The lost write is in a session that the old disks know, and the other shard is idle.
TEST_P(DiskReturnTest, RollbackOfOneWriteIsReportedAndDeletesNothing) {
  start_cluster(GetParam());
  nbd::Client& client = connect(volume_uri);
  run_for(3s);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(20ms);
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  restart_nodes(NodeRole::kStorage);
  const Reply& stalled = start_request(client, nbd::Command::kWrite, kBlockSize, kBlockSize, 'c');
  run_for(60s);
  expect_problem(Health::kUnavailable, "was rolled back");
  EXPECT_FALSE(stalled);

  expect_block_after_return(current_images, 'b');
  EXPECT_TRUE(wait_for_reply(stalled));
}

// The old disks reference fragments that have been deleted since.
TEST_F(MetadataRollbackTest, OldDisksDoNotMakeStorageDisksUnconfirmed) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  const Images old_images = save_images();
  ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
  ASSERT_TRUE(run(management::delete_volumes(cluster->make_context(), {kVolume})));
  run_for(60s);
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  restart_nodes(NodeRole::kStorage);
  run_for(10s);
  expect_problem(Health::kUnavailable, "was rolled back");
  restart_nodes(NodeRole::kMetadata, current_images);
  run_for(30s);

  ClusterClient& client = cluster->make_context().cluster;
  client.track_storage_nodes();
  ASSERT_TRUE(run(client.refresh_view()));
  ASSERT_FALSE(client.get_storage_nodes().empty());
  for (const auto& [id, node] : client.get_storage_nodes()) {
    EXPECT_FALSE(is_unconfirmed(node.info)) << node.info.name();
  }
}

TEST_F(MetadataRollbackTest, OldDisksServeNothingUntilStorageNodesAnswer) {
  start_cluster();
  const Images old_images = save_images();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(1s);
  const Images current_images = save_images();

  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.crash();
  }
  restart_nodes(NodeRole::kGateway);  // It would report the rollback.
  restart_nodes(NodeRole::kMetadata, old_images);
  run_for(10s);
  Process& process = cluster->get_client();
  auto& stalled = process.create<std::optional<Result<std::unique_ptr<nbd::Client>>>>();
  process.spawn(store_result(
      simulation::connect_with_retries(process.get_runtime().network, volume_uri), stalled));
  for (size_t index = 0; index < kMetadataNodeCount; ++index) {
    get_process(NodeRole::kMetadata, index).restart();
    run_for(5s);
  }
  expect_problem(Health::kUnavailable, "confirm that the metadata is current");
  EXPECT_FALSE(stalled);

  restart_nodes(NodeRole::kStorage);
  run_for(30s);
  expect_problem(Health::kUnavailable, "was rolled back");
  expect_block_after_return(current_images, 'b');
}

TEST_F(MetadataRollbackTest, OldDisksServeNoSurvivingConnectionWithoutStorageNodes) {
  start_cluster();
  const Images old_images = save_images();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(1s);
  const Images current_images = save_images();

  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.crash();
  }
  restart_nodes(NodeRole::kMetadata, old_images);
  run_for(10s);
  const Reply& stalled = start_request(client, nbd::Command::kRead, 0, kBlockSize);
  for (size_t index = 0; index < kMetadataNodeCount; ++index) {
    get_process(NodeRole::kMetadata, index).restart();
    run_for(5s);
  }
  expect_problem(Health::kUnavailable, "rolled back: gateway gateway-0");
  EXPECT_FALSE(stalled);

  restart_nodes(NodeRole::kStorage);
  run_for(30s);
  expect_problem(Health::kUnavailable, "was rolled back");
  EXPECT_FALSE(stalled);

  restart_nodes(NodeRole::kMetadata, current_images);
  const Result<Buffer>& data = wait_for_reply(stalled);
  ASSERT_TRUE(data);
  EXPECT_EQ(to_string_view(data->get_bytes()), make_block('b'));
}

TEST_F(MetadataRollbackTest, FormatVersion1DetectsTheRollbackFromFragmentNames) {
  start_cluster(kFormatVersion1);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  restart_nodes(NodeRole::kStorage);
  run_for(60s);
  expect_problem(Health::kUnavailable, "was rolled back");
  expect_block_after_return(current_images, 'b');
}

TEST_F(MetadataRollbackTest, WinnerOfARecoveryElectionAsksTheWitnessesAlthoughItNeverRestarted) {
  start_cluster();
  prepare_forked_history();
  get_process(NodeRole::kGateway).pause();  // It would report the rollback.
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.pause();
  }
  run_for(5s);
  expect_problem(Health::kUnavailable, "confirm that the metadata is current");
  const auto history = run(
      cluster->make_context().cluster.call_group(ShardId(1), methods::kGetHistoryStatus, {}, {}));
  EXPECT_EQ(history.value().state(), proto::HistoryStatus::STATE_AWAITING_WITNESSES);
}

TEST_F(MetadataRollbackTest, WitnessesStorePositionsAsSoonAsAnUpgradeIsFinalized) {
  start_cluster(kFormatVersion1);
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  run_for(1s);
  const Images old_images = save_images();
  ASSERT_TRUE(run(management::finalize_upgrade(cluster->make_context())));
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(200ms);
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  restart_nodes(NodeRole::kStorage);
  run_for(60s);
  expect_problem(Health::kUnavailable, "was rolled back");
  expect_block_after_return(current_images, 'b');
}

// Only the volume's shard has changed since the copies, so only its replicas conflict.
TEST_F(MetadataRollbackTest, IdleGroupsDoNotServeFromDisksThatHoldAConflict) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  run_for(3s);
  const Images old_images = save_images();
  for (const char value : {'a', 'b'}) {
    ASSERT_TRUE(write_block(client, 0, value));
    run_for(100ms);
  }
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  run_for(10s);
  restart_nodes(NodeRole::kMetadata, {current_images.front()});
  run_for(30s);
  expect_problem(Health::kUnavailable, "committed entries conflict");
  expect_block_after_return(current_images, 'b');
}

TEST_P(DiskReturnTest, RollbackOfTheClusterGroupAloneIsReported) {
  start_cluster(GetParam());
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  run_for(60s);
  const Images old_images = save_images();
  ASSERT_TRUE(run(
      cluster->make_context().cluster.get_cluster_group().call(methods::kSetRebalance, {}, {})));
  run_for(2s);
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  restart_nodes(NodeRole::kStorage);
  run_for(30s);
  expect_problem(Health::kUnavailable, "was rolled back");
  expect_block_after_return(current_images, 'b');
}

TEST_P(DiskReturnTest, ForkedDisksOverwriteNoCurrentDiskThatRestartsWithThem) {
  start_cluster(GetParam());
  nbd::Client& client = connect(volume_uri);
  run_for(3s);
  const Images old_images = save_images();
  for (const char value : {'a', 'a', 'b'}) {
    ASSERT_TRUE(write_block(client, 0, value));
    run_for(100ms);
  }
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  run_for(10s);
  restart_nodes(NodeRole::kMetadata, {current_images.begin(), current_images.begin() + 3});
  run_for(30s);
  expect_problem(Health::kUnavailable, "committed entries conflict");
  Images returned_images = current_images;
  std::ranges::copy_n(save_images().begin(), 3, returned_images.begin());
  expect_block_after_return(returned_images, 'b');
}

TEST_P(DiskReturnTest, OrdinaryFailoverNeedsNoWitness) {
  start_cluster(GetParam());
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.lose_power();
  }
  for (size_t index = 0; index < kMetadataNodeCount; ++index) {
    get_process(NodeRole::kMetadata, index).restart();
    run_for(5s);
  }
  EXPECT_THAT(get_status().problems,
              testing::Not(testing::Contains(testing::HasSubstr("metadata is current"))));
}

TEST_P(DiskReturnTest, DisplacedClientStaysDisplacedAcrossRestartsAndAFinalization) {
  start_cluster(GetParam());
  nbd::Client& first = connect(volume_uri);
  ASSERT_TRUE(write_block(first, 0, 'a'));
  const nbd::Uri second_uri = attach_volume(kVolume);
  wait_for_reply(start_request(first, nbd::Command::kDisconnect, 0, 0));
  ASSERT_TRUE(write_block(connect(second_uri), 0, 'b'));
  for (const bool is_finalized : {false, true}) {
    if (is_finalized) {
      ASSERT_TRUE(run(management::finalize_upgrade(cluster->make_context())));
    }
    restart_nodes(NodeRole::kMetadata);
    get_process(NodeRole::kGateway).restart();
    run_for(10s);
    EXPECT_FALSE(write_block(connect(volume_uri), 0, 'a'));
    EXPECT_TRUE(write_block(connect(second_uri), 0, 'b'));
  }
}

TEST_P(DiskReturnTest, CurrentDisksMayReturnOneAtATime) {
  start_cluster(GetParam());
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  run_for(1s);
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  for (size_t index = 0; index < kMetadataNodeCount; ++index) {
    run_for(10s);
    if (index <= kMetadataNodeCount / 2) {
      expect_problem(Health::kUnavailable, "was rolled back");
    } else {  // The group tolerates the remaining old disks.
      ASSERT_THAT(get_status().problems, testing::IsEmpty());
      EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
    }
    replace_metadata_disk(index, current_images);
  }
  run_for(60s);
  ASSERT_THAT(get_status().problems, testing::IsEmpty());
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
}

TEST_P(DiskReturnTest, ClusterOnBlankDisksOverwritesNoDiskThatIsMountedLate) {
  start_cluster(GetParam());
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  run_for(1s);
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, make_blank_images());
  for (size_t index = 0; index < kMetadataNodeCount; ++index) {
    run_for(10s);
    replace_metadata_disk(index, current_images);
  }
  run_for(10s);
  expect_healthy();
  EXPECT_EQ(get_counter("log.raft_group_halted"), 0);
  restart_nodes(NodeRole::kMetadata);
  run_for(60s);
  ASSERT_THAT(get_status().problems, testing::IsEmpty());
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
}

TEST_F(MetadataRollbackTest, EmptyDiskThatJoinedBlankMetadataJoinsTheReturningCluster) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  const Images current_images = save_images();
  restart_nodes(NodeRole::kMetadata, make_blank_images());
  restart_nodes(NodeRole::kStorage, make_blank_images(1));
  run_for(10s);
  expect_block_after_return(current_images, 'b');
}

TEST_F(MetadataRollbackTest, BlankDisksFormNoClusterOverExistingStorageNodes) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'b'));
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, make_blank_images());
  const Reply& stalled = start_request(client, nbd::Command::kWrite, kBlockSize, kBlockSize, 'c');
  run_for(60s);
  expect_problem(Health::kUnavailable, "caldera metadata restore");
  management::Context context = cluster->make_context();
  context.deadline = cluster->get_client().get_clock().get_time() + 10s;
  EXPECT_TRUE(
      has_error(run(management::create_volumes(context, {"new"}, kMiB)), ErrorCode::kUnavailable));

  expect_block_after_return(current_images, 'b');
  EXPECT_TRUE(wait_for_reply(stalled));
}

}  // namespace
}  // namespace caldera
