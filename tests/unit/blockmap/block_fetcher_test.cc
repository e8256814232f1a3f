#include "blockmap/block_fetcher.h"

#include "unit/chunk/object_io_fixture.h"

namespace caldera {
namespace {

constexpr uint32_t kChunkBlockCount = 64;

class BlockFetcherTest : public testing::Test, public ObjectIoFixture {
 protected:
  BlockFetcherTest() : ObjectIoFixture(kChunkBlockCount) {}

  // Fetches the first `block_count` blocks of the chunk, and returns the number of storage reads.
  uint64_t count_reads(uint32_t block_count, uint32_t ancestor_depth = 0) {
    Location location;
    location.entry.kind = EntryKind::kChunk;
    location.entry.object = chunk->id;
    location.entry.block_count = block_count;
    location.shard = kShard;
    location.chunk = chunk;
    location.ancestor_depth = ancestor_depth;
    const uint64_t initial_count = get_read_count();
    EXPECT_TRUE(run(fetcher.fetch_blocks({&location, 1}, ReadPriority::kForeground)));
    return get_read_count() - initial_count;
  }

  std::shared_ptr<const Chunk> chunk = std::make_shared<Chunk>(write_chunk().value().chunk);
  BlockFetcher fetcher{io.reader, kMiB};
};

TEST_F(BlockFetcherTest, ScanNeitherSearchesNorFillsTheCache) {
  EXPECT_EQ(count_reads(kChunkBlockCount), kDataFragmentCount);
  EXPECT_EQ(count_reads(16), 2);
  EXPECT_EQ(count_reads(16), 0);
  EXPECT_EQ(count_reads(kChunkBlockCount), kDataFragmentCount);
}

TEST_F(BlockFetcherTest, CachesLargeReadsOfInheritedBlocks) {
  EXPECT_EQ(count_reads(kChunkBlockCount, 1), kDataFragmentCount);
  EXPECT_EQ(count_reads(kChunkBlockCount, 1), 0);
}

}  // namespace
}  // namespace caldera
