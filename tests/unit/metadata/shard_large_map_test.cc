#include "metadata/shard/queries.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

class ShardLargeMapTest : public ShardMachineTest {
 protected:
  // Returns the first of the new chunks.
  Chunk fill_range(uint64_t range_index, size_t chunk_count) {
    const uint64_t base_version = writer.version.value;
    EXPECT_EQ(commit_entries(writer, ++last_sequence,
                             {make_journal_entry(range_index * kRangeBlockCount, 0)}),
              kApplied);
    std::vector<Chunk> chunks(chunk_count);
    std::ranges::generate(chunks, [&] { return make_chunk({writer.session, ++last_sequence}); });
    proto::DestageRequest request = make_destage_request(writer, base_version, chunks);
    request.mutable_additions(0)->set_index(range_index);
    EXPECT_TRUE(apply_command(commands::kDestage, request));
    return chunks.front();
  }

  Result<proto::LoadRangeResponse> load_range(uint64_t range_index, uint64_t known_edit_count) {
    proto::LoadRangeRequest request;
    request.set_map(writer.map.value);
    request.set_range_index(range_index);
    request.set_known_edit_count(known_edit_count);
    return queries::load_range(get_state(), request);
  }

  // Expects that `edit` makes a copy of range 0 stale, and a copy of range 1 not.
  void expect_edit_of_range_0(const std::function<void()>& edit) {
    const uint64_t first_edit_count = load_range(0, 0)->range().edit_count();
    const uint64_t second_edit_count = load_range(1, 0)->range().edit_count();
    EXPECT_FALSE(load_range(0, first_edit_count)->has_range());
    edit();
    EXPECT_TRUE(load_range(0, first_edit_count)->has_range());
    EXPECT_FALSE(load_range(1, second_edit_count)->has_range());
  }

  void restore_checkpoint() {
    ASSERT_TRUE(restore_pieces(machine, read_pieces(*machine.capture_checkpoint())));
  }

  Writer writer = open_volume(1);
  uint64_t last_sequence = 0;
};

TEST_F(ShardLargeMapTest, OnlyAnEditedRangeIsSentAgain) {
  const Chunk chunk = fill_range(0, 2);
  fill_range(1, 2);
  expect_edit_of_range_0([&] { fill_range(0, 1); });
  expect_edit_of_range_0([&] {
    EXPECT_TRUE(apply_command(commands::kRepair,
                              make_repair_request(writer.map, chunk, 12, {writer.session, 1000})));
    restore_checkpoint();
  });
  expect_edit_of_range_0([&] {
    proto::CompactRequest request;
    request.set_session(writer.session.value);
    request.set_map(writer.map.value);
    *request.mutable_input_runs() = load_range(0, 0)->range().runs();
    *request.add_removed_chunks() = to_proto(chunk.id);
    request.set_keeps_runs(true);
    EXPECT_TRUE(apply_command(commands::kCompact, request));
  });
}

TEST_F(ShardLargeMapTest, LargeMapIsDroppedInStepsAcrossACheckpoint) {
  const Chunk first_chunk = fill_range(0, 1100);
  const Chunk last_chunk = fill_range(1, 1100);
  close_session(writer.session);
  ASSERT_EQ(get_error_code(apply_command(commands::kDetach, make_targets_request(1))),
            std::nullopt);
  ASSERT_EQ(delete_volume(1), std::nullopt);
  EXPECT_TRUE(has_error(load_range(0, 0), ErrorCode::kNotFound));
  EXPECT_FALSE(is_garbage(first_chunk.id));

  ASSERT_TRUE(apply_command(commands::kDropUnusedRanges, proto::Empty()));
  EXPECT_TRUE(is_garbage(first_chunk.id));
  EXPECT_FALSE(is_garbage(last_chunk.id));

  restore_checkpoint();
  ASSERT_TRUE(apply_command(commands::kDropUnusedRanges, proto::Empty()));
  EXPECT_TRUE(is_garbage(last_chunk.id));
  EXPECT_TRUE(get_state().maps.empty());
  EXPECT_TRUE(get_state().unused_maps.empty());
  EXPECT_TRUE(get_state().references.get_fragment_counts().empty());
}

}  // namespace
}  // namespace caldera::shard_test
