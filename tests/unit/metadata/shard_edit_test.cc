#include "metadata/shard/queries.h"
#include "protocol/storage_methods.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

class ShardEditTest : public ShardMachineTest {
 protected:
  // Merges the runs (0, 1] and (1, 2].
  proto::CompactRequest make_compact_request() const {
    proto::CompactRequest request;
    request.set_session(writer.session.value);
    request.set_map(writer.map.value);
    *request.add_input_runs() = to_proto(make_run(0, 1));
    *request.add_input_runs() = to_proto(make_run(1, 2));
    *request.mutable_output_run() = to_proto(make_run(0, 2));
    request.mutable_assumptions()->set_scanned_version(2);
    return request;
  }

  template <typename Command, typename Request>
  void expect_rejection(Command command, const Request& request, ErrorCode expected) {
    const uint64_t edit_count = get_map(writer).edit_count;
    EXPECT_TRUE(has_error(apply_command(command, request), expected));
    EXPECT_EQ(get_map(writer).edit_count, edit_count);
  }

  // Deletes the snapshot between the scan and the edit.
  void destage_with_deleted_snapshot() {
    commit_entries(writer, 1, {make_journal_entry(0, 0)});
    create_snapshot(1, "daily");
    commit_entries(writer, 2, {make_journal_entry(0, 0)});
    auto request = make_destage_request(writer, 0, {make_chunk({writer.session, 3})});
    request.mutable_assumptions()->add_snapshot_versions(1);
    ASSERT_TRUE(apply_command(commands::kDeleteSnapshots, make_targets_request(1, "daily")));
    ASSERT_TRUE(apply_command(commands::kDestage, request));
  }

  const RangeState& get_range() const { return get_map(writer).ranges.get(0); }

  Writer writer = open_volume(1);
};

TEST_F(ShardEditTest, DestageUnreferencesOnlySegmentsWithoutLaterEntries) {
  commit_entries(writer, 1, {make_journal_entry(0, 0)});
  commit_entries(writer, 2, {make_journal_entry(1, 0)});
  const auto request = make_destage_request(writer, 0, {make_chunk({writer.session, 3})});
  commit_entries(writer, 2, {make_journal_entry(2, 1)});
  ASSERT_TRUE(apply_command(commands::kDestage, request));
  EXPECT_FALSE(is_garbage({writer.session, 1}));
  advance_watermark(writer.session, 4);
  EXPECT_TRUE(is_garbage({writer.session, 1}));
  EXPECT_FALSE(is_garbage({writer.session, 2}));
  EXPECT_FALSE(is_garbage({writer.session, 3}));
  ASSERT_FALSE(get_map(writer).tail.empty());
  EXPECT_EQ(get_map(writer).tail[0].version, Version(3));
  EXPECT_EQ(get_state().tail_entry_count, 1);
  expect_rejection(commands::kDestage, request, ErrorCode::kConflict);
}

TEST_F(ShardEditTest, DestageNeedsTheCurrentEpochAndNoOtherHolder) {
  commit_entries(writer, 1, {make_journal_entry(0, 0)});
  Writer worker = writer;
  worker.session = open_session();
  expect_rejection(commands::kDestage, make_destage_request(worker, 0, {}), ErrorCode::kFenced);
  ASSERT_TRUE(apply_command(commands::kReleaseLease, make_release_request(writer)));
  expect_rejection(commands::kDestage, make_destage_request(writer, 0, {}), ErrorCode::kFenced);
  worker.lease.epoch = get_map(writer).epoch;
  EXPECT_TRUE(apply_command(commands::kDestage, make_destage_request(worker, 0, {})));
}

TEST_F(ShardEditTest, DestageMustAssumeEveryOlderSnapshot) {
  commit_entries(writer, 1, {make_journal_entry(0, 0)});
  create_snapshot(1, "older");
  commit_entries(writer, 1, {make_journal_entry(0, 1)});
  create_snapshot(1, "scanned");
  auto request = make_destage_request(writer, 0, {});
  request.mutable_assumptions()->set_scanned_version(2);
  expect_rejection(commands::kDestage, request, ErrorCode::kConflict);
  request.mutable_assumptions()->add_snapshot_versions(1);
  EXPECT_TRUE(apply_command(commands::kDestage, request));
}

TEST_F(ShardEditTest, DestageRejectsInvalidAdditions) {
  commit_entries(writer, 1, {make_journal_entry(0, 0)});
  advance_watermark(writer.session, 3);
  const Chunk chunk = make_chunk({writer.session, 3});
  expect_rejection(commands::kDestage,
                   make_destage_request(writer, 0, {make_chunk({writer.session, 2})}),
                   ErrorCode::kConflict);
  expect_rejection(commands::kDestage, make_destage_request(writer, 0, {chunk, chunk}),
                   ErrorCode::kConflict);
  auto request = make_destage_request(writer, 0, {chunk});
  request.mutable_additions(0)->set_index(4);
  expect_rejection(commands::kDestage, request, ErrorCode::kInvalidArgument);
  request = make_destage_request(writer, 0, {});
  *request.mutable_additions(0)->mutable_runs(0)->add_page_chunks() = to_proto(chunk.id);
  expect_rejection(commands::kDestage, request, ErrorCode::kInvalidArgument);
  request = make_destage_request(writer, 0, {});
  request.set_last_version(2);
  expect_rejection(commands::kDestage, request, ErrorCode::kInvalidArgument);
}

TEST_F(ShardEditTest, DestageMovesOrRemovesWholeTailChunks) {
  const Chunk kept = make_chunk({writer.session, 1});
  const Chunk removed = make_chunk({writer.session, 2});
  const CommitEntry entry{.block_count = 4, .kind = EntryKind::kChunk};
  commit_entries(writer, 0, {entry}, {removed});
  commit_entries(writer, 0, {entry, entry}, {kept});
  Writer partial = writer;
  partial.version = Version(2);
  expect_rejection(commands::kDestage, make_destage_request(partial, 0, {}),
                   ErrorCode::kInvalidArgument);
  auto request = make_destage_request(writer, 0, {});
  *request.add_removed_chunks() = to_proto(removed.id);
  auto without_run = request;
  without_run.clear_additions();
  expect_rejection(commands::kDestage, without_run, ErrorCode::kInvalidArgument);
  ASSERT_TRUE(apply_command(commands::kDestage, request));
  close_session(writer.session);
  EXPECT_TRUE(is_garbage(removed.id));
  EXPECT_FALSE(is_garbage(kept.id));
  EXPECT_TRUE(get_range().chunks.find(kept.id));
}

TEST_F(ShardEditTest, CompactionReplacesRunsAndUpdatesEstimates) {
  const Chunk first = write_run(writer, 1);
  const Chunk second = write_run(writer, 3);
  EXPECT_EQ(get_range().get_overwrite_counts().written_block_count, 8);
  auto request = make_compact_request();
  *request.add_removed_chunks() = to_proto(first.id);
  auto& count = *request.add_live_counts();
  *count.mutable_chunk() = to_proto(second.id);
  count.set_live_block_count(3);
  ASSERT_TRUE(apply_command(commands::kCompact, request));
  EXPECT_EQ(get_range().runs.size(), 1);
  EXPECT_EQ(get_range().chunks.get_stored_block_count(), 8);
  EXPECT_EQ(get_range().chunks.get_live_block_count(), 3);
  EXPECT_EQ(get_range().get_overwrite_counts().written_block_count, 0);
  expect_rejection(commands::kCompact, request, ErrorCode::kConflict);
  close_session(writer.session);
  EXPECT_TRUE(is_garbage(first.id));
}

TEST_F(ShardEditTest, CompactionTouchesOnlyTheChunksOfItsInputs) {
  const Chunk first = write_run(writer, 1);
  const Chunk second = write_run(writer, 3);
  const Chunk newer = write_run(writer, 5);
  auto request = make_compact_request();
  *request.add_removed_chunks() = to_proto(newer.id);
  expect_rejection(commands::kCompact, request, ErrorCode::kConflict);
  request = make_compact_request();
  request.mutable_output_run()->set_last_version(3);
  expect_rejection(commands::kCompact, request, ErrorCode::kInvalidArgument);
  request.clear_output_run();
  *request.add_removed_chunks() = to_proto(first.id);
  expect_rejection(commands::kCompact, request, ErrorCode::kInvalidArgument);
  *request.add_removed_chunks() = to_proto(second.id);
  ASSERT_TRUE(apply_command(commands::kCompact, request));
  EXPECT_EQ(get_range().chunks.size(), 1);
}

TEST_F(ShardEditTest, CompactionThatAssumedADeletedSnapshotLeavesTheRangeMarked) {
  write_run(writer, 1);
  create_snapshot(1, "daily");
  write_run(writer, 3);
  auto request = make_compact_request();
  expect_rejection(commands::kCompact, request, ErrorCode::kConflict);
  request.mutable_assumptions()->add_snapshot_versions(1);
  ASSERT_TRUE(apply_command(commands::kDeleteSnapshots, make_targets_request(1, "daily")));
  ASSERT_TRUE(apply_command(commands::kCompact, request));
  EXPECT_TRUE(get_map(writer).has_released_versions(get_range()));
  request = make_compact_request();
  request.clear_input_runs();
  *request.add_input_runs() = request.output_run();
  ASSERT_TRUE(apply_command(commands::kCompact, request));
  EXPECT_FALSE(get_map(writer).has_released_versions(get_range()));
}

TEST_F(ShardEditTest, FirstDestageThatAssumedADeletedSnapshotMarksTheRange) {
  activate_format_and_reopen(writer);
  destage_with_deleted_snapshot();
  EXPECT_TRUE(get_map(writer).has_released_versions(get_range()));
}

TEST_F(ShardEditTest, ActivationOfVersion3MarksTheRangesOfEarlierDestagesOnce) {
  destage_with_deleted_snapshot();
  EXPECT_FALSE(get_map(writer).has_released_versions(get_range()));
  activate_newest_format();
  EXPECT_TRUE(get_map(writer).has_released_versions(get_range()));
  const uint64_t release_count = get_map(writer).release_count;
  activate_newest_format();
  EXPECT_EQ(get_map(writer).release_count, release_count);
}

TEST_F(ShardEditTest, DestageCountsZeroedBlocksWithinTheRange) {
  write_run(writer, 1);
  commit_entries(writer, 0, {{.first_block = kRangeBlockCount - 5, .block_count = 20}});
  ASSERT_TRUE(apply_command(commands::kDestage, make_destage_request(writer, 1, {})));
  EXPECT_EQ(get_range().get_overwrite_counts().zeroed_block_count, 5);
}

TEST_F(ShardEditTest, RepairSwapsFragmentNames) {
  const Chunk chunk = write_run(writer, 1);
  const ObjectId replacement{open_session(), 1};
  mark_missing({chunk.id, kShard, 0});
  mark_missing({chunk.id, kShard, 4});
  const auto request = make_repair_request(writer.map, chunk, 12, replacement);
  ASSERT_TRUE(apply_command(commands::kRepair, request));
  expect_rejection(commands::kRepair, request, ErrorCode::kConflict);
  mark_missing({chunk.id, kShard, 0});
  EXPECT_EQ(get_state().find_chunk(chunk.id).value().missing_fragments, 1U << 4);
  close_session(writer.session);
  close_session(replacement.session);
  EXPECT_TRUE(is_garbage(chunk.id, 0));
  EXPECT_FALSE(is_garbage(chunk.id, 1));
  EXPECT_FALSE(is_garbage(replacement, 0));
  EXPECT_TRUE(is_garbage(replacement, 1));
  EXPECT_EQ(retire_node(1, true), std::nullopt);
}

TEST_F(ShardEditTest, RepairRejectsInvalidReplacements) {
  const Chunk chunk = write_run(writer, 1);
  const auto make_request = [&](uint32_t host, uint64_t sequence) {
    return make_repair_request(writer.map, chunk, host, {writer.session, sequence});
  };
  expect_rejection(commands::kRepair, make_request(12, chunk.id.sequence), ErrorCode::kConflict);
  advance_watermark(writer.session, 5);
  retire_node(13, true);
  expect_rejection(commands::kRepair, make_request(12, 4), ErrorCode::kConflict);
  expect_rejection(commands::kRepair, make_request(13, 5), ErrorCode::kConflict);
  expect_rejection(commands::kRepair, make_request(2, 5), ErrorCode::kInvalidArgument);
}

TEST_F(ShardEditTest, ListsEachReferenceOnceAcrossPages) {
  const Chunk chunk = write_run(writer, 1);
  Writer other = open_volume(2);
  commit_entries(other, 1, {make_journal_entry(0, 2)});
  proto::ListReferencesRequest request;
  request.set_node(get_node(2).value);
  std::string actual;
  do {
    const auto page = queries::list_references(get_state(), request, 1).value();
    actual += page.fragments();
    request.set_cursor(page.next_cursor());
  } while (!request.cursor().empty());
  std::string expected;
  append_record(expected, FragmentLength{{chunk.id, kShard, 1}, kRowSize});
  append_record(expected, FragmentLength{{{other.session, 1}, kShard, 1}, 3 * kCellSize});
  EXPECT_EQ(actual, expected);
}

}  // namespace
}  // namespace caldera::shard_test
