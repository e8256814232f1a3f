#include "cluster/fault_fixture.h"

namespace caldera {
namespace {

class WriteRetryFixture : public FaultFixture {
 protected:
  uint64_t count_written_bytes() {
    uint64_t byte_count = 0;
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
      byte_count += node->disk->get_counters().written_bytes;
    }
    return byte_count;
  }
};

// The parameters are the length of the write, and whether the nodes are cut off or have exited.
class OutageTest : public WriteRetryFixture,
                   public testing::WithParamInterface<std::tuple<uint32_t, bool>> {};

TEST_P(OutageTest, WaitingWriteStoresNothing) {
  const auto [length, is_partition] = GetParam();
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  const auto nodes = cluster->get_nodes(NodeRole::kStorage);
  for (simulation::Node* node : std::span(nodes).first(4)) {
    is_partition ? get_links().isolate_host(node->get_name()) : node->process.crash();
  }
  const Reply& reply = start_request(client, nbd::Command::kWrite, 0, length, 'a');
  run_for(1min);
  const uint64_t initial_byte_count = count_written_bytes();

  run_for(2min);

  EXPECT_LT(count_written_bytes() - initial_byte_count, length);
  EXPECT_FALSE(reply.has_value());
  for (simulation::Node* node : std::span(nodes).first(4)) {
    is_partition ? get_links().reconnect_host(node->get_name()) : node->process.restart();
  }
  EXPECT_TRUE(wait_for_reply(reply));
  EXPECT_EQ(read_block(client, 0), make_block('a'));
}

INSTANTIATE_TEST_SUITE_P(JournalAndChunk, OutageTest,
                         testing::Combine(testing::Values(128 * kKiB, kMiB), testing::Bool()));

using StaleViewTest = FaultFixture;

TEST_F(StaleViewTest, GatewayThatIsCutFromTheClusterLeaderUsesReturnedNodes) {
  start_cluster({.metadata_node_count = 7});
  nbd::Client& client = connect(volume_uri);
  const auto nodes = cluster->get_nodes(NodeRole::kStorage);
  for (simulation::Node* node : std::span(nodes).first(3)) {
    node->process.crash();
  }
  run_for(1min);
  get_links().partition({"gateway-0"}, {find_leader(0)});
  for (simulation::Node* node : std::span(nodes).first(3)) {
    node->process.restart();
  }
  nodes.back()->process.crash();

  EXPECT_TRUE(is_answered(client, nbd::Command::kWrite, 0, kBlockSize));
}

struct SlowDisks {
  uint32_t node_count;
  uint32_t slow_count;
  Duration latency;
};

class SlowDiskTest : public WriteRetryFixture, public testing::WithParamInterface<SlowDisks> {};

TEST_P(SlowDiskTest, WriteFinishesIfEveryPlacementIsSlow) {
  start_cluster({.storage_node_count = GetParam().node_count});
  nbd::Client& client = connect(volume_uri);
  for (uint32_t index = 0; index < GetParam().slow_count; ++index) {
    set_disk_latency(get_process(NodeRole::kStorage, index).get_name(), GetParam().latency);
  }

  constexpr uint32_t kLength = 128 * kKiB;
  constexpr uint64_t kMaxAttemptCount = 16;
  for (uint64_t block = 0; block < 3; ++block) {
    const uint64_t initial_byte_count = count_written_bytes();
    ASSERT_TRUE(is_answered(client, nbd::Command::kWrite, block * kBlockSize, kLength));
    EXPECT_LT(count_written_bytes() - initial_byte_count, kMaxAttemptCount * 2 * kLength);
    EXPECT_EQ(read_block(client, block), make_block('a'));
  }
}

INSTANTIATE_TEST_SUITE_P(HedgedAndTimedOut, SlowDiskTest,
                         testing::Values(SlowDisks{14, 4, 1500ms}, SlowDisks{14, 4, 5500ms},
                                         SlowDisks{11, 1, 5500ms}));

}  // namespace
}  // namespace caldera
