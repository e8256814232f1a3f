#include "base/counters.h"
#include "management/volumes.h"
#include "unit/gateway/gateway_fixture.h"

namespace caldera {
namespace {

constexpr uint32_t kJournaledWriteSize = 128 * kKiB;

class DestageTest : public GatewayFixture {
 protected:
  nbd::Client& create_and_connect(const std::string& name, uint64_t size_bytes) {
    EXPECT_TRUE(run(management::create_volumes(cluster->make_context(), {name}, size_bytes)));
    return connect(attach_volume(name));
  }

  void fill_volume(nbd::Client& client, uint64_t size_bytes, uint32_t write_size, char value) {
    for (uint64_t offset = 0; offset < size_bytes; offset += write_size) {
      ASSERT_TRUE(
          wait_for_reply(start_request(client, nbd::Command::kWrite, offset, write_size, value)));
    }
  }

  // Returns how long that took.
  Duration wait_for_destages(uint64_t count) {
    Duration duration{};
    for (; get_counter("rpc.destage.ok") < count && duration < 1min; duration += 1ms) {
      run_for(1ms);
    }
    EXPECT_GE(get_counter("rpc.destage.ok"), count);
    return duration;
  }
};

TEST_F(DestageTest, BackgroundThreadsStoreLargeWritesAndDestages) {
  start_cluster({.gateway_threads = {.count = 2}});
  nbd::Client& client = create_and_connect("large", 4 * kMiB);
  const uint64_t initial_count = read_counters()["background_jobs"];
  fill_volume(client, 4 * kMiB, kMiB, 'a');
  EXPECT_EQ(read_counters()["background_jobs"], initial_count + 4);
  fill_volume(client, 3 * kMiB, kJournaledWriteSize, 'b');
  wait_for_destages(1);
  EXPECT_EQ(read_counters()["background_jobs"], initial_count + 5);
  for (uint64_t block = 0; block < 4 * kMiB / kBlockSize; ++block) {
    ASSERT_EQ(read_block(client, block), make_block(block < 3 * kMiB / kBlockSize ? 'b' : 'a'));
  }
}

TEST_F(DestageTest, AnOutageDoesNotDestageAllTailsAtOnce) {
  constexpr int kVolumeCount = 8;
  start_cluster({.gateway = {.destage = {.idle_delay = 1h}}});
  for (int index = 0; index < kVolumeCount; ++index) {
    fill_volume(create_and_connect(fmt::format("volume{}", index), 2 * kMiB), 2 * kMiB,
                kJournaledWriteSize, 'a');
  }
  ASSERT_EQ(get_counter("rpc.destage.ok"), 0);
  get_process(NodeRole::kStorage, 0).pause();
  get_process(NodeRole::kStorage, 1).pause();
  wait_for_destages(1);
  EXPECT_GT(wait_for_destages(kVolumeCount), 80ms);
}

TEST_F(DestageTest, ScatteredWritesOnASparseVolumeShareAChunk) {
  constexpr uint64_t kWriteCount = 256;
  constexpr uint64_t kStride = 2 * kTiB / kBlockSize / kWriteCount;
  start_cluster();
  nbd::Client& client = create_and_connect("sparse", 2 * kTiB);
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    ASSERT_TRUE(write_block(client, index * kStride, static_cast<char>(index)));
  }
  wait_for_destages(1);
  EXPECT_EQ(get_counter("rpc.put.ok"), 2 * kFragmentCount);  // The data, and the run's page.
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    ASSERT_EQ(read_block(client, index * kStride), make_block(static_cast<char>(index)));
  }
}

TEST_F(DestageTest, RangesNarrowUnderAWriterAndTheOldMapsAreReclaimed) {
  constexpr uint64_t kSize = 16 * kMiB;
  simulation::ClusterConfiguration configuration{.disk = {.size = 64 * kMiB}};
  configuration.metadata.shard.min_range_block_count = 256 * kKiB / kBlockSize;
  start_cluster(configuration);
  nbd::Client& client = create_and_connect("large", kSize);
  const auto get_info = [&] {
    return run(management::get_volume_info(cluster->make_context(), "large")).value();
  };
  fill_volume(client, 3 * kMiB, kJournaledWriteSize, 'a');
  run_for(10s);
  EXPECT_EQ(get_counter("log.ranges_narrowed"), 1);
  EXPECT_EQ(get_info().chain_depth, 0);
  fill_volume(client, 2 * kMiB, kJournaledWriteSize, 'b');
  run_for(10s);
  fill_volume(client, kMiB, kJournaledWriteSize, 'c');
  run_for(2min);
  EXPECT_EQ(get_counter("log.ranges_narrowed"), 2);
  EXPECT_LT(get_info().stored_bytes, 4 * kMiB);
  for (uint64_t block = 0; block < 4 * kMiB / kBlockSize; ++block) {
    ASSERT_EQ(read_block(client, block), make_block("cba"[block * kBlockSize / kMiB]));
  }
}

}  // namespace
}  // namespace caldera
