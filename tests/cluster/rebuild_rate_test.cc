// The virtual time that the rebuild of a disk with many small chunks takes.
#include <gtest/gtest-spi.h>

#include "cluster/fault_fixture.h"

namespace caldera {
namespace {

class RebuildRateTest : public FaultFixture {
 protected:
  static constexpr uint32_t kChunkSize = 256 * kKiB;
  static constexpr uint32_t kChunkCount = 512;

  // Returns the time from the first repair to the last.
  Duration measure_rebuild(Duration disk_latency) {
    start_cluster({.storage_node_count = 11, .gateway_count = 1});
    nbd::Client& client = *connect_new_volumes("small-", 1, kChunkCount * kChunkSize).front();
    for (uint64_t index = 0; index < kChunkCount; ++index) {
      EXPECT_TRUE(is_answered(client, nbd::Command::kWrite, index * kChunkSize, kChunkSize));
    }
    for (const simulation::Node* const node : cluster->get_nodes(NodeRole::kStorage)) {
      set_disk_latency(node->get_name(), disk_latency);
    }
    simulation::Node& node = cluster->get_node(NodeRole::kStorage, 0);
    node.swap_disk(node.monitored_disk->make_blank_image());
    const auto wait_for_repairs = [&](uint64_t count) {
      EXPECT_TRUE(cluster->run_until([&] { return get_counter("rpc.repair.ok") >= count; }, 1min));
      return cluster->get_simulator().get_time();
    };
    const Instant start_time = wait_for_repairs(1);
    return wait_for_repairs(kChunkCount) - start_time;
  }
};

// With 16 jobs at a time, it takes 2.5 s.
TEST_F(RebuildRateTest, SmallChunksShareTheSlotsOfAWorker) {
  EXPECT_LT(measure_rebuild(20ms), 1500ms);
}

// A known issue: a worker gets one job from a shard in each round trip.
TEST_F(RebuildRateTest, RoundTripsDoNotLimitTheRebuild) {
  simulator_options.network.min_latency = simulator_options.network.max_latency = 2ms;
  const Duration duration = measure_rebuild(100us);

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(duration, kChunkCount * 2ms), "duration");
}

}  // namespace
}  // namespace caldera
