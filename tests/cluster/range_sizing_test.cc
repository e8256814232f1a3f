// Writes whose commit is unanswered while the ranges of their volume widen or narrow.
#include "cluster/metadata_loss_fixture.h"
#include "management/volumes.h"
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera {
namespace {

using RangeSizingTest = MetadataLossFixture;

TEST_F(RangeSizingTest, ConcurrentResizesKeepAnUnansweredFirstWrite) {
  GatewayFixture::start_cluster();
  nbd::Client& client = connect(volume_uri);
  run_for(3s);
  std::optional<simulation::MessageInterceptor> interceptor;
  interceptor.emplace(*cluster, [](const simulation::InterceptedMessage& message) {
    if (message.method_id != methods::kCommit.id) {
      message.deliver();
    }
  });
  const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'a');
  run_for(200ms);
  std::vector<Task<Status>> resizes;
  for (const uint64_t size_bytes : {200 * kGiB, 199 * kGiB, 198 * kGiB, 197 * kGiB}) {
    resizes.push_back(management::resize_volume(cluster->make_context(), kVolume, size_bytes));
  }
  ASSERT_TRUE(run(wait_for_all(std::move(resizes))).front());
  interceptor.reset();
  ASSERT_TRUE(wait_for_reply(reply));
  EXPECT_TRUE(read_block(client, 0) == make_block('a'));
}

TEST_F(RangeSizingTest, AWriteThatLostFragmentsIsStoredAgainAfterANarrowing) {
  simulation::ClusterConfiguration configuration{.storage_node_count = kFragmentCount};
  configuration.metadata.shard.min_range_block_count = 32;
  configuration.metadata.shard.hidden_version_interval = 30s;
  configuration.gateway.destage.max_entry_age = 5s;
  GatewayFixture::start_cluster(configuration);
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(wait_for_reply(start_request(client, nbd::Command::kWrite, 0, 512 * kKiB, 'a')));
  run_for(27s);
  std::optional<simulation::MessageInterceptor> interceptor;
  interceptor.emplace(*cluster, [](const simulation::InterceptedMessage& message) {
    if (message.is_request || message.method_id != methods::kCommit.id) {
      message.deliver();
    }
  });
  const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(100ms);
  ASSERT_EQ(get_counter("log.ranges_narrowed"), 0);
  ASSERT_TRUE(cluster->run_until([&] { return get_counter("log.ranges_narrowed") > 0; }, 4s));
  restart_nodes(NodeRole::kStorage, make_blank_images(kParityFragmentCount + 1));
  run_for(2s);
  interceptor.reset();
  ASSERT_TRUE(wait_for_reply(reply));
  restart_nodes(NodeRole::kGateway);
  EXPECT_TRUE(read_block(connect(volume_uri), 0) == make_block('b'));
}

}  // namespace
}  // namespace caldera
