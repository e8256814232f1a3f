#include "base/counters.h"
#include "cluster/gateway_fixture.h"
#include "management/snapshots.h"
#include "management/volumes.h"

namespace caldera {
namespace {

constexpr uint32_t kChunkBlockCount = 64;

// The volume starts with one chunk of 'a'.
class ReadPathTest : public GatewayFixture {
 protected:
  void SetUp() override {
    simulation::ClusterConfiguration configuration;
    configuration.gateway.destage.max_entry_age = 1s;
    read_cache_size = kMiB;
    start_cluster(configuration);
    client = &connect(volume_uri);
    fill_blocks(nbd::Command::kWrite, kChunkBlockCount, 'a');
  }

  void fill_blocks(nbd::Command command, uint32_t block_count, char value = 0) {
    ASSERT_TRUE(
        wait_for_reply(start_request(*client, command, 0, block_count * kBlockSize, value)));
  }

  // Reads the first `block_count` blocks on all `readers` at once, and returns how many blocks came
  // from the storage nodes.
  uint64_t count_misses(std::initializer_list<nbd::Client*> readers, uint32_t block_count,
                        char expected_value) {
    const uint64_t initial_count = read_counters()["read_missed_blocks"];
    std::vector<const Reply*> replies;
    for (nbd::Client* const reader : readers) {
      replies.push_back(&start_request(*reader, nbd::Command::kRead, 0, block_count * kBlockSize));
    }
    for (const Reply* const reply : replies) {
      EXPECT_TRUE(to_string_view(wait_for_reply(*reply).value().get_bytes()) ==
                  std::string(block_count * kBlockSize, expected_value));
    }
    return read_counters()["read_missed_blocks"] - initial_count;
  }

  nbd::Client* connect_to_new_clone(const std::string& name) {
    EXPECT_TRUE(run(management::clone_volume(cluster->make_context(), {kVolume, "base"}, name)));
    return &connect(attach_volume(name));
  }

  nbd::Client* client = nullptr;
};

TEST_F(ReadPathTest, ScanNeitherSearchesNorFillsTheCache) {
  EXPECT_EQ(count_misses({client}, kChunkBlockCount, 'a'), kChunkBlockCount);
  EXPECT_EQ(count_misses({client}, 16, 'a'), 16);
  EXPECT_EQ(count_misses({client}, 16, 'a'), 0);
  EXPECT_EQ(count_misses({client}, kChunkBlockCount, 'a'), kChunkBlockCount);
}

TEST_F(ReadPathTest, ReadSendsOneRequestForEachFragment) {
  for (const auto& [block_count, expected_count] :
       {std::pair<uint32_t, uint64_t>(kChunkBlockCount, kDataFragmentCount), {16, 2}, {16, 0}}) {
    const uint64_t initial_count = get_counter("rpc.read.ok");
    count_misses({client}, block_count, 'a');
    EXPECT_EQ(get_counter("rpc.read.ok") - initial_count, expected_count);
  }
}

TEST_F(ReadPathTest, ClonesShareLargeReadsOfInheritedBlocks) {
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{kVolume, "base"}})));
  nbd::Client* const first = connect_to_new_clone("first");
  nbd::Client* const second = connect_to_new_clone("second");
  EXPECT_EQ(count_misses({first, second}, 1, 'a'), 1);
  EXPECT_EQ(count_misses({first, second}, kChunkBlockCount, 'a'), kChunkBlockCount - 1);
  ASSERT_TRUE(write_block(*first, 0, 'b'));
  fill_blocks(nbd::Command::kWrite, 1, 'c');
  run_for(5s);
  EXPECT_EQ(count_misses({second}, kChunkBlockCount, 'a'), 0);
  EXPECT_EQ(count_misses({first}, 1, 'b'), 0);
}

TEST_F(ReadPathTest, DestagedBlocksReplaceCachedOnes) {
  EXPECT_EQ(count_misses({client}, 4, 'a'), 4);
  fill_blocks(nbd::Command::kWrite, 4, 'b');
  run_for(30s);
  EXPECT_EQ(count_misses({client}, 4, 'b'), 0);
}

TEST_F(ReadPathTest, LargeWritesAndDiscardsEvictCachedBlocks) {
  EXPECT_EQ(count_misses({client}, 4, 'a'), 4);
  fill_blocks(nbd::Command::kWrite, kChunkBlockCount, 'b');
  EXPECT_EQ(count_misses({client}, 4, 'b'), 4);
  fill_blocks(nbd::Command::kTrim, kChunkBlockCount);
  run_for(5s);
  EXPECT_EQ(count_misses({client}, 4, 0), 0);
}

class ReadLatencyTest : public GatewayFixture {
 protected:
  // The pauses keep the writers from running in lockstep.
  Task<> write_repeatedly(nbd::Client& client, uint64_t block) {
    const Buffer data = Buffer::copy_from(to_bytes(make_block('w')));
    while (co_await client.call(nbd::Command::kWrite, block * kBlockSize, kBlockSize, data)) {
      co_await sleep_for(cluster->get_simulator().get_random().draw_duration(0ms, 4ms));
    }
  }

  // Returns the mean virtual time of an uncached read.
  static Task<Duration> measure_reads(nbd::Client& client) {
    constexpr int kReadCount = 200;
    const Instant start_time = get_time();
    for (int count = 0; count < kReadCount; ++count) {
      const uint64_t block = count % kChunkBlockCount;
      EXPECT_TRUE(co_await client.call(nbd::Command::kRead, block * kBlockSize, kBlockSize));
    }
    co_return (get_time() - start_time) / kReadCount;
  }

  nbd::Client& create_filled_volume(const std::string& name) {
    EXPECT_TRUE(run(management::create_volumes(cluster->make_context(), {name}, kMiB)));
    nbd::Client& client = connect(attach_volume(name));
    EXPECT_TRUE(wait_for_reply(
        start_request(client, nbd::Command::kWrite, 0, kChunkBlockCount * kBlockSize, 'a')));
    return client;
  }
};

TEST_F(ReadLatencyTest, OnlyVolumesWithWritesInFlightWaitForAnAppend) {
  start_cluster();
  nbd::Client& reader = create_filled_volume("reader");
  const Duration idle_latency = run(measure_reads(reader));
  nbd::Client* writer = nullptr;
  for (int index = 0; index < 24; ++index) {
    writer = &create_filled_volume(fmt::format("writer-{}", index));
    for (const uint64_t block : {100, 101, 102}) {
      cluster->get_client().spawn(write_repeatedly(*writer, block));
    }
  }
  EXPECT_LT(run(measure_reads(reader)), idle_latency * 5 / 4);
  const Duration writer_latency = run(measure_reads(*writer));
  EXPECT_GT(writer_latency, idle_latency * 3 / 2);
  EXPECT_LT(writer_latency, idle_latency + 3ms);
}

}  // namespace
}  // namespace caldera
