// The requests of the cluster simulation are too short to be sliced or paced.
#include "cluster/gateway_fixture.h"
#include "management/volumes.h"

namespace caldera {
namespace {

constexpr uint64_t kVolumeSize = 8 * kMiB;
constexpr uint32_t kRegionSize = kVolumeSize / 3;  // Adjacent regions share a block.

class SlicedRequestTest : public GatewayFixture {
 protected:
  // Sends unaligned requests within one region, and compares each read with a model.
  Task<> verify_region(nbd::Client& client, uint64_t region_offset) {
    constexpr int kRequestCount = 150;
    constexpr std::array<uint32_t, 4> kMaxLengths{2 * kBlockSize, 128 * kKiB, 128 * kKiB,
                                                  kRegionSize};
    SeededRandom& random = cluster->get_simulator().get_random();
    std::string model(kRegionSize, 0);
    for (int index = 0; index < kRequestCount; ++index) {
      const uint32_t length =
          1 + random.draw_below(kMaxLengths[random.draw_below(kMaxLengths.size())]);
      // Requests at the ends of the region overlap, so that reads hit the cache.
      const uint64_t margin = random.draw_below(std::min(kRegionSize - length, kBlockSize) + 1);
      const uint64_t offset = random.draw_below(2) == 0 ? margin : kRegionSize - length - margin;
      const uint64_t choice = random.draw_below(8);
      const nbd::Command command = choice < 4   ? nbd::Command::kRead
                                   : choice < 7 ? nbd::Command::kWrite
                                                : nbd::Command::kWriteZeroes;
      const Buffer data = command == nbd::Command::kWrite ? random.draw_buffer(length) : Buffer();
      const Buffer reply =
          (co_await client.call(command, region_offset + offset, length, data)).value();
      if (command == nbd::Command::kRead) {
        EXPECT_TRUE(to_string_view(reply.get_bytes()) == model.substr(offset, length))
            << "offset=" << region_offset + offset << " length=" << length;
      } else if (data.empty()) {
        model.replace(offset, length, length, 0);
      } else {
        model.replace(offset, length, to_string_view(data.get_bytes()));
      }
      co_await sleep_for(random.draw_duration(0ms, 300ms));
    }
    ++finished_region_count;
  }

  size_t finished_region_count = 0;
};

TEST_F(SlicedRequestTest, ReadsMatchAModelWhileRangesNarrow) {
  simulation::ClusterConfiguration configuration{.disk = {.size = 64 * kMiB},
                                                 .gateway_threads = {.count = 3}};
  configuration.gateway.destage.max_entry_age = 1s;
  configuration.metadata.shard.min_range_block_count = kMiB / kBlockSize;
  read_cache_size = kMiB;
  start_cluster(configuration);
  size_t region_count = 0;
  for (const char* const name : {"first", "second", "third"}) {
    ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {name}, kVolumeSize)));
    nbd::Client& client = connect(attach_volume(name));
    for (uint64_t offset = 0; offset + kRegionSize <= kVolumeSize; offset += kRegionSize) {
      cluster->get_client().spawn(verify_region(client, offset));
      ++region_count;
    }
  }
  ASSERT_TRUE(cluster->run_until([&] { return finished_region_count == region_count; }, 2min));
  EXPECT_GT(get_counter("log.ranges_narrowed"), 0);
}

}  // namespace
}  // namespace caldera
