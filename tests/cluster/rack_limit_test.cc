// Overwrites on racks of 12, 3, 3, 3 and 3 hosts, whose smaller racks fill first.
#include <gtest/gtest-spi.h>

#include <vector>

#include "fault_fixture.h"

namespace caldera {
namespace {

constexpr size_t kVolumeCount = 8;
constexpr size_t kQueueDepth = 2;  // Of each volume.

class RackLimitTest : public FaultFixture {
 protected:
  void start_with_volumes(uint64_t fill_percent) {
    simulation::ClusterConfiguration configuration{.storage_node_count = 24,
                                                   .rack_count = 24,
                                                   .gateway_count = 1,
                                                   .disk = {.size = 32 * kMiB}};
    for (uint32_t index = 0; index < 24; ++index) {
      configuration.storage_rack_indexes[index] = index < 12 ? 0 : 1 + index % 4;
    }
    start_cluster(configuration);
    volume_size = round_down(get_status().writable_bytes * fill_percent / 100 / kVolumeCount, kMiB);
    clients = connect_new_volumes("vm-", kVolumeCount, volume_size);
    for (nbd::Client* const client : clients) {
      for (uint64_t offset = 0; offset < volume_size; offset += kMiB) {
        ASSERT_TRUE(is_answered(*client, nbd::Command::kWrite, offset, kMiB));
      }
    }
    run_for(7s);
  }

  Task<> send_overwrites(nbd::Client& client, uint32_t length) {
    while (remaining_bytes >= length) {
      remaining_bytes -= length;
      const Instant start_time = get_time();
      const uint64_t offset = random.draw_below(volume_size / length) * length;
      EXPECT_TRUE(co_await client.call(nbd::Command::kWrite, offset, length,
                                       Buffer::allocate_zeroed(length)));
      max_latency = std::max(max_latency, get_time() - start_time);
    }
    --writer_count;
  }

  // Overwrites `percent` of the data. Returns the highest count of exposed chunks and segments.
  uint64_t run_overwrites(uint32_t length, uint64_t percent) {
    remaining_bytes = kVolumeCount * volume_size * percent / 100;
    for (writer_count = 0; writer_count < kVolumeCount * kQueueDepth; ++writer_count) {
      cluster->get_client().spawn(send_overwrites(*clients[writer_count % kVolumeCount], length));
    }
    uint64_t max_exposed_count = 0;
    for (int sample_count = 0; writer_count > 0 && sample_count < 1200; ++sample_count) {
      run_for(500ms);
      max_exposed_count = std::max(max_exposed_count, get_status().exposed_chunk_count);
    }
    EXPECT_EQ(writer_count, 0);
    return max_exposed_count;
  }

  std::vector<nbd::Client*> clients;
  uint64_t volume_size = 0;
  uint64_t remaining_bytes = 0;
  size_t writer_count = 0;
  Duration max_latency{};
  SeededRandom random{1};
};

struct Workload {
  uint64_t fill_percent;
  uint32_t length;
};

class RackLimitWorkloadTest : public RackLimitTest, public testing::WithParamInterface<Workload> {};

INSTANTIATE_TEST_SUITE_P(Workloads, RackLimitWorkloadTest,
                         testing::Values(Workload{75, kMiB}, Workload{90, kMiB},
                                         Workload{75, 16 * kKiB}));

TEST_P(RackLimitWorkloadTest, OverwritesWaitForCleaningAndExposeNothing) {
  ASSERT_NO_FATAL_FAILURE(start_with_volumes(GetParam().fill_percent));

  EXPECT_EQ(run_overwrites(GetParam().length, 70), 0);
}

// A known issue: compaction exceeds the limit once it has used up its reserve in the smaller racks.
TEST_F(RackLimitTest, SaturatingSmallOverwritesNearTheCapacityExposeNothing) {
  ASSERT_NO_FATAL_FAILURE(start_with_volumes(90));

  const uint64_t exposed_count = run_overwrites(16 * kKiB, 70);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exposed_count, 0), "exposed_count");
}

TEST_F(RackLimitTest, WritesExceedTheLimitInsteadOfFailingIfNoSpaceReturns) {
  ASSERT_NO_FATAL_FAILURE(start_with_volumes(75));
  for (simulation::Node* const node : cluster->get_nodes(NodeRole::kWorker)) {
    node->process.pause();
  }

  EXPECT_GT(run_overwrites(kMiB, 50), 0);
  EXPECT_GE(max_latency, GatewayOptions().no_space_timeout);
}

}  // namespace
}  // namespace caldera
