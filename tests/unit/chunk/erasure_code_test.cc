#include "chunk/erasure_code.h"

#include <gtest/gtest.h>

#include "support/seeded_random.h"

namespace caldera {
namespace {

Stripe make_stripe(const Buffer& cells) {
  Stripe stripe;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    stripe[index] = cells.data() + index * (cells.size() / kFragmentCount);
  }
  return stripe;
}

TEST(ErasureCodeTest, ParityOfTheIdentityMatrixMatchesTheFormat) {
  using Row = std::array<uint8_t, kDataFragmentCount>;
  constexpr std::array<Row, kParityFragmentCount> kExpected = {
      {{0xad, 0x9d, 0xdd, 0x98, 0x3d, 0xaa, 0x5d, 0x96},
       {0x9d, 0xad, 0x98, 0xdd, 0xaa, 0x3d, 0x96, 0x5d},
       {0xdd, 0x98, 0xad, 0x9d, 0x5d, 0x96, 0x3d, 0xaa}}};
  const Buffer cells = Buffer::allocate_zeroed(kFragmentCount * kCellSize);
  const Stripe stripe = make_stripe(cells);
  for (uint32_t index = 0; index < kDataFragmentCount; ++index) {
    stripe[index][index] = std::byte{1};
  }
  encode_stripe(stripe, kCellSize);
  for (uint32_t row = 0; row < kParityFragmentCount; ++row) {
    EXPECT_EQ(load_record<Row>({stripe[kDataFragmentCount + row], kCellSize}), kExpected[row]);
  }
}

TEST(ErasureCodeTest, ReconstructsEveryLossPattern) {
  SeededRandom random(1);
  for (const size_t length : {1U, kCellSize, kRowSize}) {
    const Buffer original = random.draw_buffer(kFragmentCount * length);
    encode_stripe(make_stripe(original), length);
    for (FragmentMask lost = 0; lost <= kAllFragmentsMask; ++lost) {
      if (count_fragments(lost) > kParityFragmentCount) {
        continue;
      }
      const Buffer cells = Buffer::copy_from(original.get_bytes());
      const Stripe stripe = make_stripe(cells);
      for (const uint32_t index : list_fragments(lost)) {
        random.fill_bytes({stripe[index], length});
      }
      reconstruct_stripe(stripe, length, select_source_fragments(kAllFragmentsMask & ~lost), lost);
      ASSERT_EQ(std::memcmp(cells.data(), original.data(), cells.size()), 0) << "lost=" << lost;
    }
  }
}

}  // namespace
}  // namespace caldera
