// Handshakes that an NBD client prolongs or abandons.

#include "cluster/gateway_fixture.h"
#include "management/volumes.h"
#include "protocol/export_name.h"
#include "unit/nbd/test_client.h"

namespace caldera {
namespace {

class HandshakeTest : public GatewayFixture {
 protected:
  uint64_t measure_sent_bytes(Duration duration) {
    const SimulatedLinks& links = cluster->get_simulator().get_links();
    const uint64_t initial_bytes = links.get_sent_bytes();
    run_for(duration);
    return links.get_sent_bytes() - initial_bytes;
  }
};

TEST_F(HandshakeTest, OpensOfAnEmptyShardEnd) {
  start_cluster({.metadata = {.initial_shard_count = 2}});
  ExportName name = parse_export_name(volume_uri.export_name).value();
  name.shard = ShardId(3 - name.shard.value);
  const uint64_t idle_bytes = measure_sent_bytes(1min);
  std::vector<Task<Result<std::unique_ptr<nbd::Client>>>> handshakes;
  for (int index = 0; index < 200; ++index) {
    name.secret.front() = static_cast<char>(index);
    handshakes.push_back(nbd::Client::connect(cluster->get_client().get_runtime().network,
                                              {volume_uri.address, format_export_name(name)}));
  }
  for (const auto& result : run(wait_for_all(std::move(handshakes)))) {
    EXPECT_TRUE(has_error(result, ErrorCode::kUnavailable));
  }
  run_for(5s);
  EXPECT_LT(measure_sent_bytes(1min), 2 * idle_bytes);
}

TEST_F(HandshakeTest, OutlastsAMetadataOutage) {
  start_cluster({.metadata_node_count = 1});
  Process& client = cluster->get_client();
  Process& metadata_node = get_process(NodeRole::kMetadata);
  auto& result = client.create<std::optional<Result<std::unique_ptr<nbd::Client>>>>();
  metadata_node.crash();
  client.spawn(
      store_result(nbd::Client::connect(client.get_runtime().network, volume_uri), result));
  run_for(6min);
  metadata_node.restart();
  run_for(30s);

  EXPECT_TRUE(result.value());
}

TEST_F(HandshakeTest, OneConnectionMayInspectSeveralBusyExports) {
  start_cluster({.gateway_threads = {.count = 2, .max_post_delay = 20ms}});
  ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {"second", "third"}, kMiB)));
  const std::vector<nbd::Uri> uris = {volume_uri, attach_volume("second"), attach_volume("third")};
  const std::vector clients = {&connect(uris[0]), &connect(uris[1]), &connect(uris[2])};
  for (int round = 0; round < 20; ++round) {
    nbd::TestClient inspector(cluster->get_client(), volume_uri.address);
    inspector.exchange_greeting();
    inspector.select_export("unknown", nbd::Option::kInfo);
    for (size_t index = 0; index < 30; ++index) {
      ASSERT_TRUE(write_block(*clients[index % clients.size()], 0, 'a'));
      run_for(5ms);
      const auto replies =
          inspector.select_export(uris[index % uris.size()].export_name, nbd::Option::kInfo);
      ASSERT_EQ(replies.back().type, nbd::OptionReply::kAck);
    }
  }
}

}  // namespace
}  // namespace caldera
