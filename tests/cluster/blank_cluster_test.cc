// A cluster that forms on blank disks must not answer for, halt or replace the real one.
#include "cluster/grown_cluster_fixture.h"
#include "protocol/history_methods.h"
#include "simulation/nbd_requests.h"

namespace caldera::management {
namespace {

class BlankClusterTest : public GrownClusterFixture {
 protected:
  // Only the metadata nodes and `count` storage nodes run afterwards.
  void start_on_blank_disks(size_t count) {
    restart_nodes(NodeRole::kMetadata, make_blank_images());
    restart_nodes(NodeRole::kStorage, make_blank_images(count));
    for (size_t index = count; index < cluster->get_configuration().storage_node_count; ++index) {
      get_process(NodeRole::kStorage, index).crash();
    }
  }

  // The gateways keep running. A replaced disk gives the second cluster one more storage node.
  void form_larger_cluster() {
    const size_t node_count = cluster->get_configuration().storage_node_count;
    metadata_images = save_images();
    storage_images = save_images(NodeRole::kStorage);
    start_on_blank_disks(node_count);
    run_for(10s);
    restart_nodes(NodeRole::kStorage, make_blank_images(1));
    run_for(10s);
    ASSERT_GT(cluster->make_context().cluster.get_storage_nodes().size(), node_count);
  }

  void restore_first_cluster() {
    restart_nodes(NodeRole::kMetadata, metadata_images);
    restart_nodes(NodeRole::kStorage, storage_images);
    run_for(20s);
  }

  std::string get_client_cluster_uuid() {
    return cluster->make_context().cluster.get_cluster_uuid();
  }

  // Restarts the gateways, whose handshake for `uri` must wait for the return of `current_images`.
  void expect_handshake_after_return(const nbd::Uri& uri, const Images& current_images) {
    restart_nodes(NodeRole::kGateway);
    run_for(2s);
    Process& process = cluster->get_client();
    auto& stream = process.create<std::optional<Result<std::unique_ptr<Stream>>>>();
    process.spawn(store_result(
        simulation::connect_for_block_status(process.get_runtime().network, uri), stream));
    run_for(2s);
    ASSERT_FALSE(stream) << (*stream ? "connected" : stream->error().message);
    restart_nodes(NodeRole::kMetadata, current_images);
    ASSERT_TRUE(cluster->run_until([&] { return stream.has_value(); }, 60s));
    EXPECT_TRUE(*stream) << stream->error().message;
    EXPECT_EQ(read_block(connect(uri), 0), make_block('r'));
  }

  void expect_no_answer() {
    restart_client();
    Context context = cluster->make_context();
    context.deadline = cluster->get_client().get_clock().get_time() + 5s;
    EXPECT_FALSE(has_error(run(delete_volumes(context, {kVolume})), ErrorCode::kNotFound));
    EXPECT_FALSE(try_back_up());
  }

  Images metadata_images;  // Of the cluster before form_larger_cluster().
  Images storage_images;
};

TEST_F(BlankClusterTest, FirstNodesOfAGrownClusterCatchUpAfterFormingAnotherOne) {
  start_small_cluster();
  execute(rebalance_metadata, 7);
  execute(wait_until_groups_converged);
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  apply_to_nodes({0, 1, 2}, &Process::crash);
  run_for(5s);
  apply_to_nodes({3, 4, 5, 6}, &Process::pause);
  replace_metadata_disks({0, 1, 2}, make_blank_images());
  for (const size_t index : {0, 1, 2}) {
    reconfigure_node(index, get_address(index), {get_address(0), get_address(1), get_address(2)});
  }
  run_for(5s);
  apply_to_nodes({3, 4, 5, 6}, &Process::resume);
  run_for(20s);
  ASSERT_EQ(get_counter("log.raft_group_halted"), 0);
  expect_healthy();
  EXPECT_EQ(get_status().tolerated_metadata_failure_count, 3);
  EXPECT_EQ(read_block(client, 0), make_block('a'));

  EXPECT_EQ(run(survey_replicas(cluster->make_context())).find_newest_replicas().size(), 2);
  add_shard(2, {0, 1, 2});  // The other cluster had a shard with this identifier.
  create_volume("second");
  EXPECT_TRUE(write_block(open_volume("second"), 0, 'b'));
}

// After a restart, a leader sends its log from the first entry. The last leader is no member of the
// first configuration.
TEST_F(BlankClusterTest, ReplicaKeepsTheFirstEntriesOfTheRealGroup) {
  simulation::ClusterConfiguration configuration;
  configuration.metadata.raft.replica.max_append_bytes = 64;
  GatewayFixture::start_cluster(configuration);
  for (const size_t index : {0, 1, 2}) {
    apply_to_nodes({0, 1, 2}, &Process::crash);
    replace_metadata_disk(index, make_blank_images());
    apply_to_nodes({0, 1, 2}, &Process::restart);
    run_for(3s);
    ASSERT_TRUE(run(declare_replicas_lost(cluster->make_context(), format_addresses({index}))));
    run_for(10s);
    ASSERT_EQ(get_status().tolerated_metadata_failure_count, 1) << "index=" << index;
  }
  EXPECT_EQ(get_counter("log.raft_history_abandoned"), 0);
}

TEST_F(BlankClusterTest, TooFewBlankStorageDisksForAStripeDoNotConfirmIt) {
  start_cluster();
  start_on_blank_disks(kFragmentCount - 1);
  run_for(10s);
  expect_no_answer();
}

// One of the crashes falls between the bootstrap and the start of the first timeline.
TEST_F(BlankClusterTest, SuccessorOfItsFirstLeaderNeedsConfirmationToo) {
  start_cluster();
  for (Duration delay = 0us; delay < 3ms && !HasFailure(); delay += 150us) {
    start_on_blank_disks(1);
    const std::string counter = "log.raft_leadership_changed";
    const uint64_t count = get_counter(counter);
    ASSERT_TRUE(cluster->run_until([&] { return get_counter(counter) > count; }, 10s));
    run_for(delay);
    apply_to_nodes({0}, &Process::crash);
    run_for(5s);
    expect_no_answer();
  }
}

TEST_F(BlankClusterTest, ItsShardsStayUnconfirmedWhileTheClusterGroupDoesNotAnswer) {
  start_cluster();
  start_on_blank_disks(kFragmentCount - 1);
  run_for(10s);
  cluster->get_simulator().get_links().partition({"metadata-0"}, {"metadata-1", "metadata-2"});
  run_for(20s);
  restart_client();
  const auto history =
      run(cluster->make_context().cluster.call_shard(ShardId(1), methods::kGetHistoryStatus, {}));
  EXPECT_NE(history.value().state(), proto::HistoryStatus::STATE_CURRENT);
}

TEST_F(BlankClusterTest, ItStopsAnsweringWhenTheStorageNodesOfTheRealClusterStart) {
  GatewayFixture::start_cluster({.storage_node_count = kFragmentCount + 4});
  nbd::Client& client = connect(volume_uri);
  for (int count = 0; count < 8; ++count) {  // An empty disk would join any cluster.
    ASSERT_TRUE(wait_for_reply(start_request(client, nbd::Command::kWrite, 0, kMiB, 'a')));
  }
  start_on_blank_disks(kFragmentCount);
  run_for(10s);
  restart_nodes(NodeRole::kStorage);
  run_for(5s);
  expect_no_answer();
}

TEST_F(BlankClusterTest, RestartedGatewayWaitsForAShardThatBlankDisksLack) {
  const nbd::Uri uri = start_cluster_with_remote_shard();
  const Images current_images = save_images();
  start_on_blank_disks(1);
  run_for(5s);
  restart_nodes(NodeRole::kStorage);
  expect_handshake_after_return(uri, current_images);
}

TEST_F(BlankClusterTest, RestartedGatewayWaitsForAShardThatOldDisksLack) {
  start_small_cluster();
  const Images old_images = save_images();
  add_shard(2, {3, 4, 5});
  create_volume("remote");
  const nbd::Uri uri = attach_volume("remote");
  ASSERT_TRUE(write_block(connect(uri), 0, 'r'));
  const Images current_images = save_images();
  restart_nodes(NodeRole::kMetadata, old_images);
  expect_handshake_after_return(uri, current_images);
}

TEST_F(BlankClusterTest, ClientsReturnFromALargerClusterWithoutVolumes) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  const std::string first_uuid = get_client_cluster_uuid();
  ASSERT_NO_FATAL_FAILURE(form_larger_cluster());
  restore_first_cluster();

  ASSERT_EQ(get_client_cluster_uuid(), first_uuid);
  nbd::Client& client = connect(volume_uri);
  EXPECT_EQ(read_block(client, 0), make_block('a'));
  EXPECT_TRUE(write_block(client, 0, 'b'));
}

TEST_F(BlankClusterTest, ClientsRefuseASmallerClusterWithoutVolumes) {
  start_cluster();
  const std::string first_uuid = get_client_cluster_uuid();
  start_on_blank_disks(kFragmentCount);
  run_for(10s);
  EXPECT_EQ(get_client_cluster_uuid(), first_uuid);
}

TEST_F(BlankClusterTest, ClientsReturnFromALargerClusterWithVolumes) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  const std::string first_uuid = get_client_cluster_uuid();
  ASSERT_NO_FATAL_FAILURE(form_larger_cluster());
  create_volume("second");
  run_for(2s);
  restart_nodes(NodeRole::kGateway);  // It then has never seen the first cluster.
  run_for(2s);
  restore_first_cluster();

  ASSERT_EQ(get_client_cluster_uuid(), first_uuid);
  nbd::Client& client = connect(volume_uri);
  EXPECT_EQ(read_block(client, 0), make_block('a'));
  EXPECT_TRUE(write_block(client, 0, 'b'));
}

TEST_F(BlankClusterTest, ClientsRefuseAClusterWithVolumesOnAMinorityOfTheirNodes) {
  GatewayFixture::start_cluster(
      {.storage_node_count = 2 * kFragmentCount + 1, .metadata_node_count = kMetadataNodeCount});
  run_for(5s);  // The client's view then shows that the cluster has a volume.
  const std::string first_uuid = get_client_cluster_uuid();
  start_on_blank_disks(kFragmentCount);
  run_for(10s);
  create_volume("second");
  run_for(10s);
  EXPECT_EQ(get_client_cluster_uuid(), first_uuid);
}

}  // namespace
}  // namespace caldera::management
