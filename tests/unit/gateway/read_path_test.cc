#include "base/counters.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "unit/gateway/gateway_fixture.h"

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

}  // namespace
}  // namespace caldera
