#include "storage/records.h"

#include <gtest/gtest.h>

namespace caldera::storage {
namespace {

constexpr FragmentId kId{{SessionId(1), 2}, ShardId(3), 4};
constexpr std::string_view kIdHex = "010000000000000002000000000000000300000004000000";

std::string format_hex(std::string_view bytes) {
  return fmt::format("{:02x}", fmt::join(to_bytes(bytes), ""));
}

template <typename Fragment>
std::string encode_fragment(const Fragment& fragment) {
  std::string record;
  append_fragment_record(record, kId, fragment);
  return record;
}

TEST(RecordsTest, MatchGoldenBytes) {
  EXPECT_EQ(format_hex(encode_append_prefix({{{kId, 5, 6, 7}}})),
            fmt::format("0100000001000000{}05000000060000000700000000000000", kIdHex));
  EXPECT_EQ(format_hex(encode_delete_record({{kId}})), fmt::format("0200000001000000{}", kIdHex));
  EXPECT_EQ(
      format_hex(encode_fragment(ChunkFragment{{{0x3000, 0x2000}}, 4100, 9})),
      fmt::format("0300000001000000{}041000000900000000300000000000000020000000000000", kIdHex));
  EXPECT_EQ(
      format_hex(encode_fragment(SegmentFragment{{5, 6, 7}})),
      fmt::format("0400000001000000{}060000000000000005000000000000000600000007000000", kIdHex));
  EXPECT_EQ(format_hex(encode_identity({NodeId(5), "ab"})), "01000000050000006162");
}

TEST(RecordsTest, RejectAPositionThatOverflows) {
  FragmentIndex index(wal::kMinZoneSize);
  ReplayState state{index};
  const std::string record = encode_fragment(SegmentFragment{{~uint64_t{0} - 1000, 512, 0}});
  EXPECT_TRUE(has_error(apply_records(state, 0, to_bytes(record)), ErrorCode::kCorrupt));
}

TEST(RecordsTest, RejectTruncationAndAnotherVersion) {
  const std::string record = encode_fragment(SegmentFragment{{5, 6, 7}});
  for (size_t length = 1; length < record.size(); ++length) {
    FragmentIndex index(wal::kMinZoneSize);
    ReplayState state{index};
    EXPECT_TRUE(
        has_error(apply_records(state, 0, to_bytes(record).first(length)), ErrorCode::kCorrupt));
  }
  std::string header = encode_identity({NodeId(5), "ab"});
  header[0] = 2;
  EXPECT_TRUE(has_error(parse_identity(header), ErrorCode::kUnsupported));
}

}  // namespace
}  // namespace caldera::storage
