#include "base/block_pool.h"

#include <gtest/gtest.h>

#include <thread>

namespace caldera {
namespace {

TEST(BlockPoolTest, BlocksStayDistinctWhenOtherThreadsReleaseThem) {
  for (int round = 0; round < 4; ++round) {
    std::vector<Buffer> blocks(10'000);
    for (size_t index = 0; index < blocks.size(); ++index) {
      const std::vector<size_t> words(kIoAlignment / sizeof(size_t), index);
      blocks[index] = copy_to_block(std::as_bytes(std::span(words)));
    }
    std::jthread([owned_blocks = std::move(blocks)]() mutable {
      for (size_t index = 0; index < owned_blocks.size(); ++index) {
        const Buffer block = std::move(owned_blocks[index]);
        EXPECT_EQ(load_record<size_t>(block.get_bytes()), index);
        EXPECT_EQ(load_record<size_t>(block.get_bytes().last(sizeof(size_t))), index);
      }
    }).join();
  }
}

}  // namespace
}  // namespace caldera
