#include "storage/records.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/geometry.h"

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

std::string encode_prefix(const std::vector<AppendExtent>& extents, FormatVersion version) {
  std::string prefix = "former content";
  encode_append_prefix(extents, version, prefix);
  return prefix;
}

TEST(RecordsTest, MatchGoldenBytes) {
  EXPECT_EQ(format_hex(encode_prefix({{kId, 5, 6, 7}}, kFormatVersion2)),
            "0800000030000000"
            "0100000000000000000000000000000003000000040000000100000000000000"
            "02000000050000000600000007000000");
  EXPECT_EQ(format_hex(encode_prefix({{kId, 5, 6, 7}}, kFormatVersion1)),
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

// A flipped bit in its session would make the node report a rollback of the metadata.
TEST(RecordsTest, SalvagedChunkNameImpliesNoHistoryPosition) {
  FragmentIndex index(wal::kPageSize);
  ReplayState state{index};
  const std::string record = encode_fragment(ChunkFragment{{{0x3000, 0x2000}}, 4100, 9});
  salvage_fragment_records(state, to_bytes(record), /*is_damage_located=*/false);
  ASSERT_NE(index.find_chunk(kId), nullptr);
  index.infer_history_positions();
  EXPECT_EQ(index.get_history_position(kId.shard), 0);
}

// Under such a name, the fragment would never become garbage.
TEST(RecordsTest, SalvageCorrectsABitFlipInTheShardOrSessionOfAChunk) {
  constexpr size_t kNameOffset = 8;
  for (const size_t offset : {offsetof(FragmentId, shard) + 2, offsetof(FragmentId, object) + 5}) {
    FragmentIndex index(wal::kPageSize);
    ReplayState state{index};
    std::string record = encode_fragment(ChunkFragment{
        {{0x3000, 0x2000}}, 4100, compute_fragment_seed(kId.shard, kId.object, kId.index)});
    record[kNameOffset + offset] ^= 0x40;
    salvage_fragment_records(state, to_bytes(record), /*is_damage_located=*/false);
    EXPECT_NE(index.find_chunk(kId), nullptr) << offset;
    EXPECT_EQ(index.get_fragment_count(), 1);
  }
}

// A known issue: the seed of a repaired fragment is the checksum of another name.
TEST(RecordsTest, SalvageCorrectsABitFlipInTheShardOfARepairedFragment) {
  constexpr size_t kNameOffset = 8;
  FragmentIndex index(wal::kPageSize);
  ReplayState state{index};
  const ObjectId chunk{kId.object.session + 1, kId.object.sequence + 6};
  std::string record = encode_fragment(
      ChunkFragment{{{0x3000, 0x2000}}, 4100, compute_fragment_seed(kId.shard, chunk, kId.index)});
  record[kNameOffset + offsetof(FragmentId, shard) + 2] ^= 0x40;
  salvage_fragment_records(state, to_bytes(record), /*is_damage_located=*/false);
  ASSERT_EQ(index.get_fragment_count(), 1);

  EXPECT_NONFATAL_FAILURE(EXPECT_NE(index.find_chunk(kId), nullptr), "find_chunk");
}

TEST(RecordsTest, PackedExtentsKeepEveryPartOfTheirNames) {
  std::vector<AppendExtent> extents(7, {kId, 5, 6, 7});
  extents[1].fragment.object.sequence = UINT32_MAX;
  extents[2].fragment.object.sequence = UINT64_MAX;
  extents[3].fragment.object.session = SessionId(9);
  extents[4].fragment.shard = ShardId(9);
  extents[5].fragment.index = 9;
  std::string packed;
  pack_extents(extents, packed);
  EXPECT_EQ(packed.size(), 6 * 32 + 7 * 16);
  std::vector<AppendExtent> unpacked;
  ASSERT_TRUE(unpack_extents(to_bytes(packed), unpacked));
  EXPECT_EQ(unpacked, extents);
}

TEST(RecordsTest, RejectAPackedAppendThatIsTruncatedOrHasAZeroedSector) {
  std::vector<AppendExtent> extents(100, {kId, 0, 1, 7});
  for (uint32_t index = 0; index < extents.size(); ++index) {
    extents[index].offset = index;
  }
  const std::string prefix = encode_prefix(extents, kFormatVersion2);
  const std::string record = prefix + std::string(extents.size(), 'x');
  FragmentIndex index(wal::kMinZoneSize);
  ReplayState state{index};
  // Zeros in only the last checksum and the data are found when the data is read.
  for (size_t offset = 1; offset <= prefix.size() - 2 * sizeof(uint32_t); ++offset) {
    std::string zeroed = record;
    std::fill_n(&zeroed[offset], std::min<size_t>(512, record.size() - offset), '\0');
    EXPECT_FALSE(apply_records(state, 0, to_bytes(zeroed))) << offset;
    EXPECT_FALSE(apply_records(state, 0, to_bytes(record).first(offset))) << offset;
  }
  EXPECT_EQ(index.get_fragment_count(), 0);
  EXPECT_TRUE(apply_records(state, 0, to_bytes(record)));
  EXPECT_EQ(index.get_length(kId), extents.size());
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
