#include "blockmap/overlay.h"

#include <gtest/gtest.h>

#include <bit>
#include <vector>

namespace caldera {
namespace {

constexpr uint32_t kBlockCount = 7;
constexpr uint32_t kAllBlocksMask = (1U << kBlockCount) - 1;

// Returns one entry for each sequence of set bits in `block_mask`. Block N is at offset N.
std::vector<MapEntry> make_entries(uint32_t block_mask, Version version) {
  std::vector<MapEntry> entries;
  for (uint32_t block = 0; block < kBlockCount; ++block) {
    if ((block_mask >> block & 1) == 0) {
      continue;
    }
    if (entries.empty() || entries.back().get_end_block() != block) {
      entries.push_back({.first_block = block,
                         .version = version,
                         .object_offset = block,
                         .kind = EntryKind::kChunk});
    }
    ++entries.back().block_count;
  }
  return entries;
}

TEST(OverlayTest, OlderEntriesFillExactlyTheGapsOfNewerOnes) {
  for (uint32_t newer_mask = 0; newer_mask <= kAllBlocksMask; ++newer_mask) {
    for (uint32_t older_mask = 0; older_mask <= kAllBlocksMask; ++older_mask) {
      std::vector<MapEntry> expected = make_entries(newer_mask, Version(2));
      std::ranges::copy(make_entries(older_mask & ~newer_mask, Version(1)),
                        std::back_inserter(expected));
      std::ranges::sort(expected, {}, &MapEntry::first_block);

      std::vector<MapEntry> entries = make_entries(newer_mask, Version(2));
      fill_gaps(entries, make_entries(older_mask, Version(1)));
      ASSERT_EQ(entries, expected) << "newer_mask=" << newer_mask << " older_mask=" << older_mask;
    }
  }
}

TEST(OverlayTest, UncoveredIntervalSpansTheFirstAndLastGap) {
  for (uint32_t mask = 0; mask < kAllBlocksMask; ++mask) {
    const BlockInterval gap =
        find_uncovered_interval({0, kBlockCount}, make_entries(mask, Version(1)));
    EXPECT_EQ(gap.first_block, std::countr_one(mask));
    EXPECT_EQ(gap.end_block, std::bit_width(kAllBlocksMask & ~mask));
  }
  EXPECT_TRUE(
      find_uncovered_interval({0, kBlockCount}, make_entries(kAllBlocksMask, Version(1))).empty());
}

}  // namespace
}  // namespace caldera
