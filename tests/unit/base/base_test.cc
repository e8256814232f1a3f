#include <gtest/gtest.h>

#include "base/buffer.h"
#include "base/checksum.h"

namespace caldera {
namespace {

TEST(ChecksumTest, MatchesTheStandardCheckValue) {
  EXPECT_EQ(compute_checksum(to_bytes("123456789")), 0xe3069283);
  EXPECT_EQ(compute_checksum(to_bytes("6789"), compute_checksum(to_bytes("12345"))), 0xe3069283);
}

TEST(BufferTest, SliceOutlivesItsSource) {
  const Buffer slice = Buffer::copy_from(to_bytes("caldera")).get_slice(2, 3);
  EXPECT_EQ(to_string_view(flatten_chain({slice, slice}).get_bytes()), "ldelde");
}

TEST(BufferTest, LargeAllocationIsAlignedForDirectIo) {
  EXPECT_EQ(reinterpret_cast<uintptr_t>(Buffer::allocate(4100).data()) % kIoAlignment, 0);
}

TEST(RecordTest, PartialRecordIsRejected) {
  EXPECT_TRUE(has_error(parse_records<uint32_t>("12345"), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace caldera
