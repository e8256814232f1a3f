#include "protocol/commit_message.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

namespace caldera {
namespace {

std::string encode_sample_commit(const std::optional<FragmentIncarnations>& incarnations = {}) {
  const Placement placement{NodeId(0xaa)};
  CommitBuilder builder(ShardId(1), SessionId(2));
  builder.add_map({MapId(4), Epoch(5), Version(6), /*segment_sequence=*/7}, &placement, {}, {}, {},
                  incarnations);
  builder.add_entry({.first_block = 8,
                     .block_count = 1,
                     .object_offset = 9,
                     .checksum = 10,
                     .kind = EntryKind::kJournal});
  return builder.finish(/*watermark=*/3);
}

TEST(CommitMessageTest, HasGoldenBytes) {
  const std::vector<uint32_t> words = parse_records<uint32_t>(encode_sample_commit()).value();
  EXPECT_EQ(fmt::format("{:x}", fmt::join(words, " ")),
            "5a02 1 2 0 3 0 1 1 "
            "4 0 5 0 6 0 7 0 0 0 1 0 "
            "8 0 1 9 a 10000 "
            "aa 0 0 0 0 0 0 0 0 0 0");
}

TEST(CommitMessageTest, IncarnationsAndAChallengeHaveTheSizeOfPlacements) {
  const std::string bytes = add_challenge(encode_sample_commit(FragmentIncarnations{0xbb}), "text");
  EXPECT_EQ(fmt::format("{:x}", fmt::join(parse_records<uint32_t>(bytes).value(), " ")),
            "1015a02 1 2 0 3 0 1 3 "
            "4 0 5 0 6 0 7 0 0 0 1 0 "
            "8 0 1 9 a 10000 "
            "aa 0 0 0 0 0 0 0 0 0 0 "
            "bb 0 0 0 0 0 0 0 0 0 0 "
            "74786574 0 0 0 0 0 0 0 0 0 0");
  const CommitView commit = CommitView::parse(to_bytes(bytes)).value();
  EXPECT_EQ(commit.get_placement_count(), 1);
  EXPECT_EQ(commit.get_placement(0), Placement{NodeId(0xaa)});
  EXPECT_EQ(commit.get_incarnations(0), FragmentIncarnations{0xbb});
  EXPECT_EQ(commit.get_challenge(), "text");
}

TEST(CommitMessageTest, SurvivesTheConversionToFormatVersion1) {
  const std::string bytes = encode_sample_commit();
  EXPECT_EQ(encode_commit(to_proto(CommitView::parse(to_bytes(bytes)).value())), bytes);
}

TEST(CommitMessageTest, PlacementIndexOutOfRangeNamesNoNodes) {
  const std::string bytes = encode_sample_commit();
  const CommitView commit = CommitView::parse(to_bytes(bytes)).value();
  EXPECT_EQ(commit.get_placement(0), Placement{NodeId(0xaa)});
  EXPECT_EQ(commit.get_placement(1), Placement());
  EXPECT_EQ(commit.get_placement(UINT32_MAX), Placement());
}

TEST(CommitMessageTest, RejectsWrongSizesAndOtherCommands) {
  const std::string bytes = encode_sample_commit();
  const auto is_rejected = [](const std::string& request) {
    return has_error(CommitView::parse(to_bytes(request)), ErrorCode::kInvalidArgument);
  };
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_TRUE(is_rejected(bytes.substr(0, size))) << size;
  }
  EXPECT_TRUE(is_rejected(bytes + "x"));
  constexpr size_t kMapOffset = sizeof(CommitHeader);
  for (const size_t offset :
       {offsetof(CommitHeader, format_version), offsetof(CommitHeader, command_type),
        offsetof(CommitHeader, map_count), offsetof(CommitHeader, trailer_record_count),
        kMapOffset + offsetof(MapCommitHeader, chunks_size),
        kMapOffset + offsetof(MapCommitHeader, entry_count) + 7}) {
    std::string damaged = bytes;
    damaged[offset] ^= 0x20;
    EXPECT_TRUE(is_rejected(damaged)) << offset;
  }
}

}  // namespace
}  // namespace caldera
