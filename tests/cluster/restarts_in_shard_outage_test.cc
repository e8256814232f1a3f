// Storage nodes that restart while a shard is down cannot be told from old copies, so the other
// shards retain the sources of what they move.
#include "cluster/grown_cluster_fixture.h"

namespace caldera::management {
namespace {

using RestartsInShardOutageTest = GrownClusterFixture;

TEST_F(RestartsInShardOutageTest, OverwritesWaitForTheSpaceOfRetainedSources) {
  constexpr uint32_t kWriteSize = 64 * kKiB;
  constexpr uint64_t kVolumeSize = 64 * kMiB;
  GatewayFixture::start_cluster(
      {.storage_node_count = 11, .spare_metadata_node_count = 3, .disk = {.size = 16 * kMiB}});
  execute(wait_until_groups_converged);
  execute(resize_volume, kVolume, kVolumeSize);
  add_shard(2, {3, 4, 5});
  nbd::Client& client = connect(volume_uri);
  const auto start_write = [&](uint64_t offset) -> const Reply& {
    return start_request(client, nbd::Command::kWrite, offset, kWriteSize, 'a');
  };
  for (uint64_t offset = 0; offset < kVolumeSize; offset += kWriteSize) {
    ASSERT_TRUE(wait_for_reply(start_write(offset)));
  }
  apply_to_nodes({3, 4, 5}, &Process::crash);
  for (simulation::Node* const node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.restart();
  }

  const Reply* waiting_reply = nullptr;
  for (uint64_t count = 0; count < 4 * kVolumeSize / kWriteSize && waiting_reply == nullptr;
       ++count) {
    const Reply& reply = start_write(count * 37 * kWriteSize % kVolumeSize);
    if (cluster->run_until([&] { return reply.has_value(); }, 2min)) {
      ASSERT_TRUE(reply.value()) << reply.value().error().message;
    } else {
      waiting_reply = &reply;
    }
  }
  ASSERT_NE(waiting_reply, nullptr);
  EXPECT_EQ(read_block(client, kVolumeSize / kBlockSize / 2), make_block('a'));

  apply_to_nodes({3, 4, 5}, &Process::restart);
  ASSERT_TRUE(wait_for_reply(*waiting_reply));
  for (uint64_t offset = 0; offset < kVolumeSize; offset += kWriteSize) {
    ASSERT_TRUE(wait_for_reply(start_write(offset)));
  }
}

}  // namespace
}  // namespace caldera::management
