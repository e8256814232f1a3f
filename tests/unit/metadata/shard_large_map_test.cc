#include "metadata/shard/queries.h"
#include "metadata/shard/range_pager.h"
#include "protocol/storage_methods.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

class ShardLargeMapTest : public ShardMachineTest {
 protected:
  static constexpr size_t kPageSize = 100;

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
    return pager.load_page(get_state(), request, kPageSize);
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

  RangePager pager;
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

TEST_F(ShardLargeMapTest, PagesShowOneStateOfARangeUntilItsPinIsReleased) {
  fill_range(0, 3 * kPageSize);
  const proto::LoadRangeResponse first_page = load_range(0, 0).value();
  ASSERT_TRUE(first_page.is_truncated());
  fill_range(0, 1);

  proto::LoadRangeRequest request;
  request.set_map(writer.map.value);
  request.set_page_edit_count(first_page.range().edit_count());
  request.set_first_item_index(kPageSize);
  const auto second_page = pager.load_page(get_state(), request, kPageSize).value();
  EXPECT_FALSE(second_page.has_header());
  EXPECT_EQ(second_page.range().chunks_size(), kPageSize);
  EXPECT_EQ(second_page.range().chunks(0).id().sequence(),
            first_page.range().chunks().rbegin()->id().sequence() + 1);

  pager.release_idle_pins();
  pager.release_idle_pins();
  const auto restarted = pager.load_page(get_state(), request, kPageSize).value();
  EXPECT_TRUE(restarted.has_header());
  EXPECT_EQ(restarted.range().runs_size(), 2);
}

TEST_F(ShardLargeMapTest, ListsTheReferencesOfOneRangeInPages) {
  fill_range(0, 3 * kPageSize + 1);
  fill_range(1, 2);
  proto::ListReferencesRequest request;
  request.set_node(get_node(2).value);
  std::string fragments;
  do {
    const auto page = queries::list_references(get_state(), request, kPageSize).value();
    EXPECT_LE(page.fragments().size(), kPageSize * sizeof(FragmentLength));
    fragments += page.fragments();
    request.set_cursor(page.next_cursor());
  } while (!request.cursor().empty());
  EXPECT_EQ(fragments.size(), (3 * kPageSize + 3) * sizeof(FragmentLength));
  EXPECT_EQ(fragments, queries::list_references(get_state(), request, 10 * kPageSize)->fragments());
}

TEST_F(ShardLargeMapTest, RestoresARangeFromSeveralCheckpointRecords) {
  activate_format_and_reopen(writer);
  constexpr size_t kChunkCount = 40'000;
  fill_range(0, kChunkCount);
  fill_range(1, 1);
  const auto pieces = read_pieces(*machine.capture_checkpoint());
  restore_checkpoint();
  EXPECT_EQ(get_map(writer).ranges.get(0).chunks.size(), kChunkCount);
  EXPECT_TRUE(read_pieces(*machine.capture_checkpoint()) == pieces);
}

TEST_F(ShardLargeMapTest, RefusesASnapshotAboveTheLimit) {
  activate_newest_format();
  ShardState state(kShard);
  static_cast<ShardTables&>(state) = get_state();
  state.volumes.get_mutable(VolumeId(1)).snapshots.resize(262'143);
  proto::CreateSnapshotSetRequest set_request;
  set_request.set_name("last");
  EXPECT_TRUE(commands::create_snapshot_set(state, set_request));
  set_request.set_name("excess");
  EXPECT_TRUE(has_error(commands::create_snapshot_set(state, set_request), ErrorCode::kNoSpace));
  proto::CreateSnapshotsRequest request;
  *request.mutable_targets() = make_targets_request(1, "excess").targets();
  EXPECT_EQ(get_error_code(commands::create_snapshots(state, request)), ErrorCode::kNoSpace);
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
