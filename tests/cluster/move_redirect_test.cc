// A move between shards never makes a shard refuse a valid attachment.
#include <optional>
#include <string>
#include <vector>

#include "cluster/fault_fixture.h"
#include "management/attachments.h"
#include "management/shard_moves.h"
#include "management/volumes.h"
#include "protocol/shard_methods.h"
#include "protocol/volume_move.h"

namespace caldera::management {
namespace {

class MoveRedirectTest : public FaultFixture {
 protected:
  void SetUp() override {
    simulation::ClusterConfiguration configuration{.metadata_node_count = 5, .gateway_count = 1};
    configuration.metadata.initial_shard_count = 3;
    start_cluster(configuration);
    run_for(1min);
  }

  Task<Status> move_to_shard(std::vector<std::string> names, uint32_t shard) {
    return move_volumes_to_shard(cluster->make_context(), std::move(names), ShardId(shard), true);
  }

  // Returns the URIs of new volumes that were attached in shard 1, and have passed through 2 to 3.
  std::vector<nbd::Uri> attach_and_move(const std::vector<std::string>& names) {
    EXPECT_TRUE(run(create_volumes(cluster->make_context(), names, kMiB)));
    EXPECT_TRUE(run(move_to_shard(names, 1)));
    std::vector<nbd::Uri> uris;
    uris.reserve(names.size());
    for (const std::string& name : names) {
      uris.push_back(attach_volume(name));
    }
    EXPECT_TRUE(run(move_to_shard(names, 2)));
    EXPECT_TRUE(run(move_to_shard(names, 3)));
    return uris;
  }
};

TEST_F(MoveRedirectTest, DeposedLeaderSendsNoRedirect) {
  const ExportName name = parse_export_name(attach_and_move({"vm"}).front().export_name).value();
  proto::OpenAttachmentRequest request;
  request.set_shard(2);
  request.set_attachment(qualify_identifier(name.shard, name.attachment.value));
  request.set_secret(name.secret);
  const std::string leader = find_leader(2);
  ClusterClient& client = cluster->make_context().cluster;
  const Address address = cluster->get_node(leader).process.get_address();
  const auto open_attachment = [&] {
    return run(
        client.get_rpc().call(address, methods::kOpenAttachment, request, {}, {.timeout = 30s}));
  };
  ASSERT_EQ(find_redirect(open_attachment().error()).value().shard, ShardId(3));

  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    if (node->get_name() != leader) {
      get_links().partition({leader}, {node->get_name()});
    }
  }
  const auto response = open_attachment();
  ASSERT_FALSE(response);
  EXPECT_NE(response.error().code, kVolumeMoved) << response.error().message;
}

TEST_F(MoveRedirectTest, UriFromAfterAMoveNamesTheNewShard) {
  const nbd::Uri old_uri = attach_and_move({"vm"}).front();
  const nbd::Uri new_uri = attach_volume("vm");
  EXPECT_EQ(parse_export_name(new_uri.export_name).value().shard, ShardId(3));
  nbd::Client& writer = connect(new_uri);
  nbd::Client& reader = connect(old_uri);
  ASSERT_TRUE(write_block(writer, 0, 'a'));
  EXPECT_EQ(read_block(reader, 0), make_block('a'));
  ASSERT_TRUE(run(move_to_shard({"vm"}, 1)));
  get_process(NodeRole::kGateway).restart();
  run_for(5s);
  EXPECT_EQ(read_block(connect(new_uri), 0), make_block('a'));
}

Task<Status> connect_after_delay(Network& network, nbd::Uri uri, Duration delay) {
  co_await sleep_for(delay);
  CO_RETURN_IF_ERROR(co_await nbd::Client::connect(network, std::move(uri)));
  co_return Status();
}

TEST_F(MoveRedirectTest, UrisOpenWhileTheirVolumesReturn) {
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    set_disk_latency(node->get_name(), 5ms);
  }
  Network& network = cluster->get_client().get_runtime().network;
  for (size_t round = 0; round < 8; ++round) {
    std::vector<std::string> names(kMaxMovedVolumeCount);
    for (size_t index = 0; index < names.size(); ++index) {
      names[index] = fmt::format("vm{}-{}", round, index);
    }
    std::vector<Task<Status>> tasks;
    for (Duration delay = round * 500us; nbd::Uri & uri : attach_and_move(names)) {
      tasks.push_back(connect_after_delay(network, std::move(uri), delay += 4ms));
    }
    tasks.push_back(move_to_shard(names, 2));
    const Status status = run(run_all(std::move(tasks)));
    ASSERT_TRUE(status) << status.error().message;
  }
}

}  // namespace
}  // namespace caldera::management
