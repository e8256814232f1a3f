#include "blockmap/block_cache.h"

#include <gtest/gtest.h>

#include <random>

namespace caldera {
namespace {

TEST(BlockCacheTest, IndexListsExactlyTheCachedBlocksOfAViewInARange) {
  constexpr uint64_t kBlockCount = 2000;
  std::mt19937_64 random(1);
  BlockCache cache(100);
  for (int step = 0; step < 5000; ++step) {
    const BlockCache::Key key{random() % 3, random() % kBlockCount};
    cache.insert(key, {});
    cache.erase({key.first, random() % kBlockCount});
    cache.set_capacity(10 + random() % 500);
    const uint64_t first_block = random() % kBlockCount;
    const uint64_t length = uint64_t{1} << random() % 21;
    std::vector<uint64_t> expected_blocks;
    for (uint64_t block = first_block; block < std::min(first_block + length, kBlockCount);
         ++block) {
      if (cache.find({key.first, block}) != nullptr) {
        expected_blocks.push_back(block);
      }
    }
    ASSERT_EQ(cache.get_key_index().list_blocks(key.first, first_block, first_block + length),
              expected_blocks);
  }
}

}  // namespace
}  // namespace caldera
