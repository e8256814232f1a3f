#include "wal/extent_allocator.h"

#include <gmock/gmock.h>

namespace caldera::wal {
namespace {

using testing::ElementsAre;
using testing::Optional;

Extent make_extent(uint64_t first_page, uint64_t page_count) {
  return {first_page * kPageSize, page_count * kPageSize};
}

TEST(ExtentAllocatorTest, TakesTheSmallestExtentThatFits) {
  ExtentAllocator allocator;
  allocator.free({{make_extent(0, 8), make_extent(10, 3), make_extent(20, 1)}});
  EXPECT_THAT(allocator.allocate(4100), Optional(ElementsAre(make_extent(10, 2))));
  EXPECT_EQ(allocator.get_free_bytes(), 10 * kPageSize);
}

TEST(ExtentAllocatorTest, CombinesExtentsWhenFreeSpaceIsFragmented) {
  ExtentAllocator allocator;
  allocator.free({{make_extent(0, 2), make_extent(10, 3), make_extent(20, 1)}});
  EXPECT_EQ(allocator.allocate(7 * kPageSize), std::nullopt);
  EXPECT_THAT(allocator.allocate(4 * kPageSize),
              Optional(ElementsAre(make_extent(10, 3), make_extent(20, 1))));
}

TEST(ExtentAllocatorTest, MergesAdjacentFreeExtents) {
  ExtentAllocator allocator;
  allocator.free({{make_extent(0, 2), make_extent(4, 2), make_extent(2, 2)}});
  EXPECT_THAT(allocator.allocate(6 * kPageSize), Optional(ElementsAre(make_extent(0, 6))));
}

TEST(ExtentAllocatorTest, FailedClaimChangesNothing) {
  ExtentAllocator allocator;
  allocator.free({{make_extent(2, 8)}});
  EXPECT_FALSE(allocator.claim({{make_extent(3, 2), make_extent(4, 1)}}));
  EXPECT_FALSE(allocator.claim({{make_extent(9, 2)}}));
  EXPECT_FALSE(allocator.claim({{make_extent(1, 2)}}));
  EXPECT_FALSE(allocator.claim({{Extent{2 * kPageSize, 100}}}));
  EXPECT_TRUE(allocator.claim({{make_extent(2, 8)}}));
}

}  // namespace
}  // namespace caldera::wal
