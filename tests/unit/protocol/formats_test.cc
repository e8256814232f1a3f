#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "protocol/export_name.h"
#include "protocol/map_types.h"

namespace caldera {
namespace {

constexpr ObjectId kObject{SessionId(2), 3};

Chunk make_chunk() {
  Chunk chunk{.id = kObject,
              .block_count = 9,
              .version = Version(5),
              .live_block_count = 4,
              .relocation_count = 1,
              .missing_fragments = 0b110};
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    chunk.placement[index] = make_node_id(HostId(index + 1), 1);
  }
  return chunk;
}

TEST(GeometryTest, RowChecksumMatchesTheFormat) {
  const uint32_t seed = compute_fragment_seed(ShardId(1), kObject, 4);
  EXPECT_EQ(seed, 0xd46e3324);
  std::vector<std::byte> row(kRowSize, std::byte{'x'});
  write_row_checksum(row, seed, 5);
  EXPECT_EQ(load_record<uint32_t>(std::span(row).subspan(kBlockSize)), 0xfd9ab737);
  EXPECT_TRUE(is_row_intact(row, seed, 5));
  EXPECT_FALSE(is_row_intact(row, seed, 6));
  row[0] = std::byte{0};
  EXPECT_FALSE(is_row_intact(row, seed, 5));
}

TEST(GeometryTest, FragmentIdMatchesTheFormat) {
  const FragmentId id{kObject, ShardId(1), 4};
  EXPECT_EQ(boost::algorithm::hex(std::string(to_string_view(get_record_bytes(id)))),
            "020000000000000003000000000000000100000004000000");
}

TEST(MapTypesTest, MessagesRoundTrip) {
  Chunk chunk = make_chunk();
  chunk.replace_fragment(1, NodeId(7), {SessionId(8), 9});
  EXPECT_EQ(from_proto(to_proto(chunk)).value(), chunk);
  const Segment segment{kObject, chunk.placement, 12, 0b1};
  EXPECT_EQ(from_proto(to_proto(segment)).value(), segment);
  const caldera::Run run{Version(1), Version(7), 6, {kObject}, "root"};
  EXPECT_EQ(from_proto(to_proto(run)), run);
  const MapReference reference{ShardId(1), MapId(2), Version(3)};
  EXPECT_EQ(from_proto(to_proto(reference)), reference);
}

TEST(MapTypesTest, RejectsInvalidChunks) {
  std::vector<proto::Chunk> messages(4, to_proto(make_chunk()));
  messages[0].set_block_count(0);
  messages[1].set_block_count(kMaxChunkBlockCount + 1);
  messages[2].add_nodes(1);
  messages[3].add_replacements()->set_index(kFragmentCount);
  for (const proto::Chunk& message : messages) {
    EXPECT_TRUE(has_error(from_proto(message), ErrorCode::kCorrupt));
  }
}

TEST(MapTypesTest, LatestReplacementNamesTheFragment) {
  Chunk chunk = make_chunk();
  chunk.replace_fragment(1, NodeId(7), {SessionId(8), 9});
  chunk.replace_fragment(1, NodeId(7), {SessionId(8), 10});
  EXPECT_EQ(chunk.get_fragment_id(ShardId(1), 1).object.sequence, 10);
  EXPECT_EQ(chunk.get_fragment_id(ShardId(1), 2).object, kObject);
  EXPECT_EQ(chunk.missing_fragments, 0b100);
}

TEST(MapTypesTest, TwoDisksOfOneHostAreNotDistinct) {
  Placement placement = make_chunk().placement;
  EXPECT_TRUE(has_distinct_hosts(placement));
  placement[10] = make_node_id(HostId(1), 2);
  EXPECT_FALSE(has_distinct_hosts(placement));
}

TEST(MapTypesTest, OverlapAdvancesTheObjectOffset) {
  const MapEntry entry{
      .first_block = 10, .object_offset = 4, .block_count = 8, .kind = EntryKind::kChunk};
  EXPECT_EQ(
      entry.get_overlap(13, 100),
      (MapEntry{
          .first_block = 13, .object_offset = 7, .block_count = 5, .kind = EntryKind::kChunk}));
  EXPECT_EQ(entry.get_overlap(0, 11).block_count, 1);
}

TEST(ExportNameTest, RoundTrips) {
  const ExportName name{ShardId(3), AttachmentId(42), std::string(kAttachmentSecretSize, '\xab')};
  const std::string text = format_export_name(name);
  EXPECT_EQ(text, "3-42-abababababababababababababababab");
  EXPECT_EQ(format_export_name(parse_export_name(text).value()), text);
}

TEST(ExportNameTest, NamesEveryClientButTheFirst) {
  const std::string text = "3-42-7-" + std::string(2 * kAttachmentSecretSize, '1');
  const ExportName name = parse_export_name(text).value();
  EXPECT_EQ(name.client, ClientId(7));
  EXPECT_EQ(format_export_name(name), text);
}

TEST(ExportNameTest, FormatVersion1EncodesTheClientInLeadingZeros) {
  ExportName name{ShardId(3), AttachmentId(40), std::string(kAttachmentSecretSize, '\0')};
  for (const uint64_t client : {0UL, 1UL, 32UL, 65567UL, 65568UL, UINT64_MAX, 34UL}) {
    name.client = ClientId(client);
    const std::string text = format_export_name(name, kFormatVersion1);
    EXPECT_LE(text.size(), 4096);
    EXPECT_EQ(format_export_name(parse_export_name(text).value()), format_export_name(name));
  }
  EXPECT_EQ(format_export_name(name, kFormatVersion1), "03-0040-" + std::string(32, '0'));
}

TEST(ExportNameTest, RejectsMalformedNamesWithoutRepeatingThem) {
  const std::string secret(2 * kAttachmentSecretSize, 'a');
  for (const std::string& text :
       {std::string(), "3-" + secret, "3-4-" + secret + "a", "-3-4-" + secret, "3-4--" + secret,
        "3-4-5-6-" + secret, "3-4-" + secret.substr(1) + "g", "99999999999-4-" + secret}) {
    const Result<ExportName> name = parse_export_name(text);
    ASSERT_TRUE(has_error(name, ErrorCode::kNotFound)) << text;
    EXPECT_FALSE(name.error().message.contains("aaaa"));
  }
}

}  // namespace
}  // namespace caldera
