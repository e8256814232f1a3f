#include "base/counters.h"
#include "cluster/gateway_fixture.h"
#include "management/snapshots.h"
#include "management/volumes.h"

namespace caldera {
namespace {

constexpr uint32_t kJournaledWriteSize = 128 * kKiB;

class DestageTest : public GatewayFixture {
 protected:
  nbd::Client& create_and_connect(const std::string& name, uint64_t size_bytes) {
    EXPECT_TRUE(run(management::create_volumes(cluster->make_context(), {name}, size_bytes)));
    return connect(attach_volume(name));
  }

  management::VolumeInfo get_info(const std::string& name) {
    return run(management::get_volume_info(cluster->make_context(), name)).value();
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

TEST_F(DestageTest, BackgroundThreadsFetchLargeReadsAlsoWithoutThreeNodes) {
  start_cluster({.gateway_threads = {.count = 2}});
  nbd::Client& client = create_and_connect("large", 4 * kMiB);
  fill_volume(client, 4 * kMiB, kMiB, 'a');
  ASSERT_TRUE(write_block(client, 7, 'b'));
  std::string expected(kMiB, 'a');
  expected.replace(7 * kBlockSize, kBlockSize, make_block('b'));
  for (size_t index = 0; index <= kParityFragmentCount; ++index) {
    const uint64_t initial_count = read_counters()["background_fetches"];
    const auto& data = wait_for_reply(start_request(client, nbd::Command::kRead, 0, kMiB));
    EXPECT_TRUE(to_string_view(data.value().get_bytes()) == expected);
    EXPECT_EQ(read_counters()["background_fetches"], initial_count + 1);
    get_process(NodeRole::kStorage, index).pause();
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

class ScatteredWriteTest : public DestageTest {
 protected:
  static constexpr uint64_t kSize = 2 * kTiB;

  void SetUp() override { start_cluster({.metadata = {.initial_shard_count = 2}}); }

  void expect_writes_to_share_a_chunk(nbd::Client& client) {
    constexpr uint64_t kWriteCount = 256;
    constexpr uint64_t kStride = kSize / kBlockSize / kWriteCount;
    const uint64_t put_count = get_counter("rpc.put.ok");
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      ASSERT_TRUE(write_block(client, index * kStride, static_cast<char>(index)));
    }
    wait_for_destages(get_counter("rpc.destage.ok") + 1);
    // The data, and the run's page.
    EXPECT_EQ(get_counter("rpc.put.ok") - put_count, 2 * kFragmentCount);
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      ASSERT_EQ(read_block(client, index * kStride), make_block(static_cast<char>(index)));
    }
  }
};

TEST_F(ScatteredWriteTest, ShareAChunkInANewVolume) {
  expect_writes_to_share_a_chunk(create_and_connect("sparse", kSize));
}

TEST_F(ScatteredWriteTest, ShareAChunkInAVolumeThatGrewUnderAWriter) {
  ASSERT_TRUE(write_block(connect(volume_uri), 1, 'a'));
  ASSERT_TRUE(run(management::resize_volume(cluster->make_context(), kVolume, kSize)));
  nbd::Client& client = connect(volume_uri);
  expect_writes_to_share_a_chunk(client);
  EXPECT_EQ(read_block(client, 1), make_block('a'));
}

TEST_F(ScatteredWriteTest, ShareAChunkInACloneInEitherShard) {
  ASSERT_TRUE(run(management::create_volumes_in_shard(
      cluster->make_context(), {"sparse"}, kSize,
      {.gateway = get_process(NodeRole::kGateway, 1).get_name()})));
  const management::SnapshotName source{"sparse", "base"};
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {source})));
  ASSERT_NE(get_info("sparse").shard, get_info(kVolume).shard);
  for (const char* const neighbor : {"sparse", kVolume}) {
    const std::string name = fmt::format("beside-{}", neighbor);
    ASSERT_TRUE(run(management::clone_volumes_in_shard(cluster->make_context(), source, {name},
                                                       {.neighbor = neighbor})));
    expect_writes_to_share_a_chunk(connect(attach_volume(name)));
  }
}

TEST_F(DestageTest, PartialFlatteningAcrossTwoNarrowingsKeepsTheChainDepth) {
  simulation::ClusterConfiguration configuration{.disk = {.size = 64 * kMiB}};
  configuration.metadata.shard.min_range_block_count = 256 * kKiB / kBlockSize;
  start_cluster(configuration);
  nbd::Client& client = create_and_connect("large", 16 * kMiB);
  ASSERT_TRUE(write_block(client, 8 * kMiB / kBlockSize, 's'));
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{"large", "base"}})));
  for (const char value : {'a', 'b', 'c'}) {
    fill_volume(client, 2 * kMiB, kJournaledWriteSize, value);
    run_for(10s);
  }
  run_for(2min);

  ASSERT_EQ(get_counter("log.ranges_narrowed"), 2);
  ASSERT_LT(get_info("large").stored_bytes, 3 * kMiB);
  EXPECT_EQ(get_info("large").chain_depth, 0);
  EXPECT_EQ(read_block(client, 8 * kMiB / kBlockSize), make_block('s'));
}

TEST_F(DestageTest, RangesNarrowUnderAWriterAndTheOldMapsAreReclaimed) {
  constexpr uint64_t kSize = 16 * kMiB;
  simulation::ClusterConfiguration configuration{.disk = {.size = 64 * kMiB}};
  configuration.metadata.shard.min_range_block_count = 256 * kKiB / kBlockSize;
  start_cluster(configuration);
  nbd::Client& client = create_and_connect("large", kSize);
  fill_volume(client, 3 * kMiB, kJournaledWriteSize, 'a');
  run_for(10s);
  EXPECT_EQ(get_counter("log.ranges_narrowed"), 1);
  EXPECT_EQ(get_info("large").chain_depth, 0);
  fill_volume(client, 2 * kMiB, kJournaledWriteSize, 'b');
  run_for(10s);
  fill_volume(client, kMiB, kJournaledWriteSize, 'c');
  run_for(2min);
  EXPECT_EQ(get_counter("log.ranges_narrowed"), 2);
  EXPECT_LT(get_info("large").stored_bytes, 4 * kMiB);
  for (uint64_t block = 0; block < 4 * kMiB / kBlockSize; ++block) {
    ASSERT_EQ(read_block(client, block), make_block("cba"[block * kBlockSize / kMiB]));
  }
}

}  // namespace
}  // namespace caldera
