#include "base/protobuf.h"
#include "protocol/sources.h"
#include "unit/metadata/shard_test_support.h"

namespace caldera::shard_test {
namespace {

class SourceTableTest : public ShardMachineTest, public testing::WithParamInterface<FormatVersion> {
 protected:
  SourceTableTest() {
    if (GetParam() == kNewestFormatVersion) {
      activate_newest_format();
    }
  }

  // Retains `source` for the chunk `sequence` of the writer.
  Result<proto::Empty> retain_source(uint64_t sequence, uint32_t block_count = 8) {
    return retain_source(make_chunk({writer.session, sequence}), block_count);
  }

  Result<proto::Empty> retain_source(const Chunk& chunk, uint32_t block_count = 8) {
    proto::ChunkSources request;
    request.set_chunk_shard(kShard.value);
    *request.mutable_chunk() = to_proto(chunk);
    proto::Source& message = *request.add_sources();
    message.set_shard(kShard.value);
    *message.mutable_chunk() = to_proto(source);
    append_record(*message.mutable_extents(), SourceExtent{.block_count = block_count});
    return apply_command(commands::kRetainSources, request);
  }

  void release_sources(uint64_t sequence) {
    proto::ReleaseSources request;
    proto::ReleaseSources::Item& item = *request.add_items();
    item.set_chunk_shard(kShard.value);
    *item.mutable_chunk() = to_proto(ObjectId{writer.session, sequence});
    EXPECT_TRUE(apply_command(commands::kReleaseSources, request));
  }

  void unreference_source() {
    close_session(writer.session);
    EXPECT_TRUE(apply_command(commands::kDetach, make_targets_request(1)));
    EXPECT_EQ(delete_volume(1), std::nullopt);
  }

  Writer writer = open_volume(1);
  Chunk source = write_run(writer, 1);
};

TEST_P(SourceTableTest, SourceIsGarbageOnlyAfterItsLastChunkReleasesIt) {
  for (const uint64_t sequence : {10, 10, 11}) {
    ASSERT_TRUE(retain_source(sequence));
  }
  unreference_source();
  ASSERT_TRUE(restore_pieces(machine, read_pieces(*machine.capture_checkpoint())));
  for (const uint64_t sequence : {10, 10, 11}) {
    EXPECT_FALSE(is_garbage(source.id));
    release_sources(sequence);
  }
  EXPECT_TRUE(is_garbage(source.id));
  EXPECT_EQ(get_state().sources.get_byte_count(), 0);
}

using RepairedSourceTableTest = SourceTableTest;

TEST_P(RepairedSourceTableTest, AddedSourceDoesNotHideAPendingRepair) {
  Chunk repaired = source;
  repaired.replace_fragment(0, source.placement[0], {writer.session, 10});
  ASSERT_TRUE(retain_source(repaired));
  ASSERT_TRUE(retain_source(source));
  const proto::ChunkSources& record = get_state().sources.get_records().get({kShard, source.id});
  EXPECT_TRUE(has_pending_edit(get_state(), from_proto(record.chunk()).value()));
}

INSTANTIATE_TEST_SUITE_P(Versions, RepairedSourceTableTest, testing::Values(kNewestFormatVersion));

TEST_P(SourceTableTest, GarbageStaysGarbage) {
  unreference_source();
  EXPECT_TRUE(has_error(retain_source(10), ErrorCode::kConflict));
  EXPECT_TRUE(is_garbage(source.id));
}

TEST_P(SourceTableTest, ExtentBeyondTheLargestChunkIsRejected) {
  EXPECT_TRUE(has_error(retain_source(10, UINT32_MAX), ErrorCode::kCorrupt));
  EXPECT_TRUE(get_state().sources.get_records().empty());
}

// Release 0.1.0 lets each Globals record overwrite the counters, and stops at an unknown command.
TEST_P(SourceTableTest, EncodingsAreIgnoredByThePreviousRelease) {
  ASSERT_TRUE(retain_source(10));
  const std::string checkpoint = read_pieces(*machine.capture_checkpoint()).at(0);
  ByteSpan bytes = to_bytes(checkpoint).subspan(sizeof(FormatVersion));
  for (const bool has_sources : {true, false}) {
    const auto size = load_record<uint32_t>(bytes);
    const auto record =
        parse_message<proto::shard_log::CheckpointRecord>(bytes.subspan(sizeof(size), size));
    EXPECT_EQ(record.value().globals().has_sources(), has_sources);
    EXPECT_EQ(record.value().globals().applied_index(), has_sources ? 0 : last_index);
    bytes = bytes.subspan(sizeof(size) + size);
  }
  for (const uint8_t type : {commands::kRetainSources.type, commands::kReleaseSources.type}) {
    EXPECT_EQ(encode_command(type, proto::Empty(), kFormatVersion1).at(1),
              commands::kExpireLeases.type);
  }
}

INSTANTIATE_TEST_SUITE_P(Versions, SourceTableTest,
                         testing::Values(kFormatVersion1, kNewestFormatVersion));

}  // namespace
}  // namespace caldera::shard_test
