#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

// Each format version has its own log entry for a commit.
class ShardCommitTest : public ShardMachineTest, public testing::WithParamInterface<FormatVersion> {
 protected:
  ShardCommitTest() {
    if (GetParam() == kNewestFormatVersion) {
      activate_newest_format();
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Versions, ShardCommitTest,
                         testing::Values(kFormatVersion1, kNewestFormatVersion));

TEST_P(ShardCommitTest, ANarrowingKeepsTheTimeAndPositionOfTheLastCommit) {
  Writer writer = open_volume(1);
  ASSERT_EQ(commit_entries(writer, 1, {make_journal_entry(5, 0)}), kApplied);
  activate_newest_format();
  proto::shard_log::ResizeRanges request;
  request.set_volume(1);
  request.set_map(writer.map.value);
  request.set_range_block_count(8);
  ASSERT_TRUE(apply_command(commands::kResizeRanges, request));
  const MapState& parent = get_map(writer);
  const MapState& child = get_state().maps.get(get_state().volumes.get(VolumeId(1)).map);
  ASSERT_NE(child.id, parent.id);
  EXPECT_EQ(child.last_commit_time, parent.last_commit_time);
  EXPECT_EQ(child.commit_position, parent.commit_position);
}

TEST_P(ShardCommitTest, AppendsEntriesAndReferencesTheirObjects) {
  Writer writer = open_volume(1);
  const Chunk chunk = make_chunk({writer.session, 2});
  ASSERT_EQ(commit_entries(writer, 1,
                           {make_journal_entry(5, 3),
                            {.first_block = 8, .block_count = 8, .kind = EntryKind::kChunk},
                            {.first_block = 0, .block_count = kVolumeBlockCount}},
                           {chunk}),
            kApplied);
  const MapState& map = get_map(writer);
  ASSERT_EQ(map.tail.size(), 3);
  EXPECT_EQ(map.tail[0],
            (MapEntry{5, Version(1), {writer.session, 1}, 3, 1, 7, EntryKind::kJournal}));
  EXPECT_EQ(map.tail[1].object, chunk.id);
  EXPECT_EQ(map.segments.at(0).segment.block_count, 4);
  EXPECT_EQ(map.tail_chunks.find(chunk.id).value().version, Version(2));
  close_session(writer.session);
  EXPECT_FALSE(is_garbage({writer.session, 1}));
  EXPECT_FALSE(is_garbage(chunk.id, 10));
  EXPECT_TRUE(is_garbage({writer.session, 3}));
}

TEST_P(ShardCommitTest, AppliesOnceAndInOrder) {
  Writer writer = open_volume(1);
  const auto first = make_commit_request(writer, 1, {make_journal_entry(0, 0)});
  writer.version = Version(1);
  const auto second = make_commit_request(writer, 1, {make_journal_entry(1, 1)});
  EXPECT_EQ(apply_commit(second)->outcomes(0), proto::CommitResponse::OUT_OF_ORDER);
  for (const auto& request : {first, second, first, second}) {
    EXPECT_EQ(apply_commit(request)->outcomes(0), kApplied);
  }
  EXPECT_EQ(get_map(writer).tail.size(), 2);
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(1, 1), make_journal_entry(2, 2)}),
            kRejected);
}

TEST_P(ShardCommitTest, FailedCommitDoesNotAffectTheRestOfItsBatch) {
  const Writer writer = open_volume(1);
  const auto valid = make_commit_request(writer, 1, {make_journal_entry(0, 0)});
  auto request = make_commit_request(
      writer, 1, {make_journal_entry(0, 0), make_journal_entry(kVolumeBlockCount, 1)});
  *request.add_commits() = valid.commits(0);
  request.mutable_commits(1)->set_epoch(writer.lease.epoch.value + 1);
  request.add_commits()->set_map(999);
  *request.add_commits() = valid.commits(0);
  EXPECT_THAT(apply_commit(request)->outcomes(),
              testing::ElementsAre(kRejected, kFenced, kFenced, kApplied));
  EXPECT_EQ(get_map(writer).version, Version(1));
}

TEST_P(ShardCommitTest, RejectsInvalidEntries) {
  Writer writer = open_volume(1);
  const std::vector<Chunk> chunks{make_chunk({writer.session, 2})};
  const auto make_chunk_entry = [](uint64_t block, uint32_t offset) {
    return CommitEntry{block, 4, offset, 0, 0, EntryKind::kChunk};
  };
  EXPECT_EQ(commit_entries(writer, 1, {{.first_block = 1}}), kRejected);
  EXPECT_EQ(commit_entries(writer, 1, {{.first_block = UINT64_MAX, .block_count = 2}}), kRejected);
  EXPECT_EQ(commit_entries(writer, 1, {{.block_count = 2, .kind = EntryKind::kJournal}}),
            kRejected);
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(0, UINT32_MAX)}), kRejected);
  EXPECT_EQ(commit_entries(writer, 1, {make_chunk_entry(0, 0)}), kRejected);
  EXPECT_EQ(commit_entries(writer, 1, {make_chunk_entry(0, 5)}, chunks), kRejected);
  EXPECT_EQ(commit_entries(writer, 1, {make_chunk_entry(kRangeBlockCount - 1, 0)}, chunks),
            kRejected);
  EXPECT_EQ(commit_entries(writer, 1,
                           {make_chunk_entry(0, 0), make_chunk_entry(kRangeBlockCount, 4)}, chunks),
            kRejected);
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 0)}, chunks), kRejected);
  EXPECT_EQ(commit_entries(writer, 2, {make_journal_entry(0, 0), make_chunk_entry(0, 0)}, chunks),
            kRejected);
  EXPECT_TRUE(get_state().references.get_fragment_counts().empty());
}

TEST_P(ShardCommitTest, RejectsPlacementWithARepeatedHost) {
  auto request = make_commit_request(open_volume(1), 1, {make_journal_entry(0, 0)});
  request.mutable_placements(0)->set_nodes(1, make_node_id(HostId(1), 2).value);
  EXPECT_EQ(apply_commit(request)->outcomes(0), kRejected);
  request.clear_placements();
  EXPECT_EQ(apply_commit(request)->outcomes(0), kRejected);
}

TEST_P(ShardCommitTest, RejectsGarbageAndExtendsAReferencedSegmentBelowTheWatermark) {
  Writer writer = open_volume(1);
  auto request = make_commit_request(writer, 1, {make_journal_entry(0, 0)});
  request.set_watermark(3);
  ASSERT_EQ(apply_commit(request)->outcomes(0), kApplied);
  writer.version = Version(1);
  EXPECT_TRUE(is_garbage({writer.session, 2}));
  EXPECT_FALSE(is_garbage({writer.session, 3}));
  EXPECT_EQ(commit_entries(writer, 2, {make_journal_entry(0, 0)}), kRejected);
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 1)}), kApplied);
}

TEST_P(ShardCommitTest, WatermarkNeverDecreases) {
  const SessionId session = open_session();
  advance_watermark(session, 5);
  advance_watermark(session, 2);
  EXPECT_TRUE(is_garbage({session, 4}));
}

TEST_P(ShardCommitTest, FutureSessionAndOtherShardAreNotGarbage) {
  const SessionId session = open_session();
  close_session(session);
  EXPECT_TRUE(is_garbage({session, 1}));
  EXPECT_FALSE(is_garbage({SessionId(last_index + 1), 1}));
  EXPECT_FALSE(get_state().is_garbage({{session, 1}, ShardId(2), 0}));
}

TEST_P(ShardCommitTest, ClosedSessionCannotCommit) {
  const Writer writer = open_volume(1);
  close_session(writer.session);
  const auto request = make_commit_request(writer, 1, {make_journal_entry(0, 0)});
  EXPECT_TRUE(has_error(apply_commit(request), ErrorCode::kSessionClosed));
}

TEST_P(ShardCommitTest, RejectsRetiredNodes) {
  Writer writer = open_volume(1);
  ASSERT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 0)}), kApplied);
  EXPECT_EQ(retire_node(3, true), ErrorCode::kConflict);
  EXPECT_EQ(retire_node(12, true), std::nullopt);
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 1)}), kApplied);
  EXPECT_EQ(retire_node(3, false), std::nullopt);
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(0, 2)}), kRejected);
  EXPECT_EQ(commit_entries(writer, 2, {make_journal_entry(0, 0)}), kRejected);
}

TEST_P(ShardCommitTest, ResponseReportsSnapshotsAndEdits) {
  Writer writer = open_volume(1);
  write_run(writer, 1);
  create_snapshot(1, "daily");
  const auto response = apply_commit(make_commit_request(writer, 3, {make_journal_entry(0, 0)}));
  EXPECT_EQ(response->last_snapshot_versions(0), 1);
  EXPECT_EQ(response->edit_counts(0), 1);
}

}  // namespace
}  // namespace caldera::shard_test
