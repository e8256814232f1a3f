#include "metadata/shard/queries.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

class ShardVolumeTest : public ShardMachineTest {
 protected:
  std::optional<ErrorCode> create_volume(uint64_t volume) {
    return get_error_code(apply_command(commands::kCreateVolumes, make_create_request(volume)));
  }

  std::optional<ErrorCode> create_clone(uint64_t clone, const proto::MapReference& parent) {
    auto request = make_create_request(clone);
    *request.mutable_items(0)->mutable_parent() = parent;
    return get_error_code(apply_command(commands::kCreateVolumes, request));
  }

  void detach_target(uint64_t volume, const std::string& snapshot = "") {
    EXPECT_EQ(
        get_error_code(apply_command(commands::kDetach, make_targets_request(volume, snapshot))),
        std::nullopt);
  }
};

// A key that counts its comparisons with snapshot names.
struct CountingName {
  std::string name;
  size_t& comparison_count;

  friend auto operator<=>(const CountingName& key, const std::string& other) {
    ++key.comparison_count;
    return key.name <=> other;
  }
};

TEST_F(ShardVolumeTest, SnapshotCommandsNeitherScanNorMoveTheOtherSnapshots) {
  ASSERT_EQ(create_volume(1), std::nullopt);
  proto::CreateSnapshotsRequest request;
  for (int index = 0; index < 8192; ++index) {
    *request.add_targets() = make_targets_request(1, std::to_string(index)).targets(0);
  }
  ASSERT_TRUE(apply_command(commands::kCreateSnapshots, request));
  const VolumeState& volume = get_state().volumes.get(VolumeId(1));
  const SnapshotState* const newest = &volume.snapshots.back();

  ASSERT_TRUE(apply_command(commands::kDeleteSnapshots, make_targets_request(1, "0")));

  EXPECT_EQ(volume.snapshots.size(), 8191);
  EXPECT_EQ(volume.find_snapshot("8191"), newest);
  size_t comparison_count = 0;
  EXPECT_EQ(&*volume.snapshots.get<SnapshotsByName>().find(CountingName{"8191", comparison_count}),
            newest);
  EXPECT_LE(comparison_count, 28);

  // This snapshot stays first in both indexes, so only a scan finds it under its new name.
  const SnapshotState* const oldest = &volume.snapshots.front();
  const_cast<SnapshotState*>(oldest)->name = "9999";
  request.mutable_targets()->CopyFrom(make_targets_request(1, "9999").targets());
  ASSERT_TRUE(apply_command(commands::kCreateSnapshots, request));
  EXPECT_EQ(volume.snapshots.size(), 8192);
  ASSERT_TRUE(apply_command(commands::kDeleteSnapshots, make_targets_request(1, "9999")));
  EXPECT_EQ(&volume.snapshots.front(), oldest);
  EXPECT_EQ(&volume.snapshots.back(), newest);
}

TEST_F(ShardVolumeTest, CreationIsIdempotentAndCannotFollowDeletion) {
  EXPECT_EQ(create_volume(1), std::nullopt);
  EXPECT_EQ(create_volume(1), std::nullopt);
  EXPECT_EQ(get_state().maps.size(), 1);
  for (const uint64_t volume : {1, 2}) {
    EXPECT_EQ(delete_volume(volume), std::nullopt);
    EXPECT_EQ(create_volume(volume), ErrorCode::kConflict);
  }
  proto::DeleteVolumesRequest request;
  request.set_creation_watermark(3);
  ASSERT_TRUE(apply_command(commands::kDeleteVolumes, request));
  EXPECT_TRUE(get_state().volume_tombstones.empty());
  EXPECT_EQ(create_volume(2), ErrorCode::kConflict);
  EXPECT_EQ(create_volume(3), std::nullopt);
}

TEST_F(ShardVolumeTest, DeletionNeedsEverythingDetachedAndDropsAllObjects) {
  Writer writer = open_volume(1);
  const Chunk chunk = write_run(writer, 1);
  commit_entries(writer, 3, {make_journal_entry(0, 0)});
  create_snapshot(1, "daily");
  ASSERT_TRUE(apply_command(commands::kAttach, make_attach_request(1, "gateway-1", "daily")));
  EXPECT_EQ(delete_volume(1), ErrorCode::kConflict);
  detach_target(1);
  EXPECT_EQ(delete_volume(1), ErrorCode::kConflict);
  EXPECT_EQ(
      get_error_code(apply_command(commands::kDeleteSnapshots, make_targets_request(1, "daily"))),
      ErrorCode::kConflict);
  detach_target(1, "daily");
  EXPECT_EQ(delete_volume(1), std::nullopt);
  close_session(writer.session);
  EXPECT_TRUE(is_garbage(chunk.id));
  EXPECT_TRUE(get_state().maps.empty());
  EXPECT_TRUE(get_state().references.get_fragment_counts().empty());
  EXPECT_EQ(get_state().tail_entry_count, 0);
}

TEST_F(ShardVolumeTest, ResizeOnlyGrows) {
  Writer writer = open_volume(1);
  proto::ResizeVolumesRequest request;
  auto& item = *request.add_items();
  item.set_volume(1);
  item.set_size_bytes(kBlockSize);
  EXPECT_EQ(get_error_code(apply_command(commands::kResizeVolumes, request)),
            ErrorCode::kInvalidArgument);
  item.set_size_bytes(kVolumeBlockCount * kBlockSize + 512);
  EXPECT_EQ(get_error_code(apply_command(commands::kResizeVolumes, request)), std::nullopt);
  EXPECT_EQ(commit_entries(writer, 1, {make_journal_entry(kVolumeBlockCount, 0)}), kApplied);
}

TEST_F(ShardVolumeTest, RenameChangesTheListing) {
  create_volume(1);
  proto::RenameVolumesRequest request;
  request.add_items()->set_volume(1);
  request.mutable_items(0)->set_name("database");
  ASSERT_EQ(get_error_code(apply_command(commands::kRenameVolumes, request)), std::nullopt);
  EXPECT_EQ(queries::list_volumes(get_state(), {}, 10)->volumes(0).name(), "database");
}

TEST_F(ShardVolumeTest, RepeatedSnapshotRequestReturnsItsFirstResponse) {
  create_volume(1);
  create_volume(2);
  create_snapshot(2, "midnight");
  proto::CreateSnapshotSetRequest request;
  request.set_request_id("request-1");
  request.set_name("midnight");
  request.set_created_at_ms(1234);
  for (int attempt = 0; attempt < 2; ++attempt) {
    const auto response = apply_command(commands::kCreateSnapshotSet, request);
    EXPECT_EQ(response->created_count(), 1);
    EXPECT_EQ(response->existing_count(), 1);
  }
  EXPECT_EQ(create_snapshot(1, "midnight"), ErrorCode::kAlreadyExists);
  EXPECT_EQ(create_snapshot(3, "midnight"), ErrorCode::kNotFound);
  const auto page = queries::list_snapshots(get_state(), {}, 1);
  EXPECT_EQ(page->snapshots(0).created_at_ms(), 1234);
  EXPECT_EQ(page->snapshots_size(), 1);
  EXPECT_TRUE(page->is_truncated());
}

TEST_F(ShardVolumeTest, FlatteningAppliesEachEditOnceAcrossACheckpointAndUnpinsTheParent) {
  ASSERT_EQ(create_clone(2, to_proto(MapReference{ShardId(7), MapId(1), Version(5)})),
            std::nullopt);
  Writer writer = open_volume(2);
  writer.version = kInheritedVersion;
  write_run(writer, 1);
  ASSERT_EQ(get_error_code(apply_command(commands::kFlattenVolumes, make_targets_request(2))),
            std::nullopt);
  proto::FlattenRequest edit;
  edit.set_session(writer.session.value);
  edit.set_map(writer.map.value);
  *edit.mutable_addition()->add_chunks() = to_proto(make_chunk({writer.session, 3}));
  *edit.mutable_addition()->add_runs() = to_proto(make_run(0, 2));
  EXPECT_TRUE(has_error(apply_command(commands::kFlatten, edit), ErrorCode::kInvalidArgument));
  *edit.mutable_addition()->mutable_runs(0) = to_proto(make_run(0, 1));
  ASSERT_TRUE(apply_command(commands::kFlatten, edit));
  EXPECT_EQ(get_map(writer).ranges.get(0).runs.front().run, make_run(0, 1));

  ASSERT_TRUE(restore_pieces(machine, read_pieces(*machine.capture_checkpoint())));
  edit.clear_addition();
  EXPECT_TRUE(has_error(apply_command(commands::kFlatten, edit), ErrorCode::kConflict));
  edit.set_first_range_index(1);
  ASSERT_TRUE(apply_command(commands::kFlatten, edit));
  EXPECT_TRUE(has_error(apply_command(commands::kFlatten, edit), ErrorCode::kConflict));
  EXPECT_EQ(get_map(writer).parent, std::nullopt);
  EXPECT_TRUE(get_map(writer).retained_versions.empty());
  EXPECT_EQ(get_state().pending_unpins.at(VolumeId(2)), ShardId(7));
}

TEST_F(ShardVolumeTest, CheckpointKeepsTheChainDepthAndTheDestinationOfAMove) {
  ASSERT_EQ(create_clone(2, to_proto(MapReference{ShardId(7), MapId(1), Version(5)})),
            std::nullopt);
  const Writer writer = open_volume(2);
  proto::MoveAttachmentsRequest request;
  request.add_targets()->set_volume(2);
  request.set_group("gateway-0");
  request.set_nbd_address("member:10809");
  ASSERT_EQ(get_error_code(apply_command(commands::kMoveAttachments, request)), std::nullopt);
  ASSERT_TRUE(restore_pieces(machine, read_pieces(*machine.capture_checkpoint())));
  EXPECT_EQ(get_map(writer).chain_depth, 1);
  EXPECT_EQ(get_map(writer).holder, SessionId());
  EXPECT_EQ(get_state().attachments.get(writer.lease.attachment).destination_address,
            "member:10809");
}

TEST_F(ShardVolumeTest, LateRequestsOfAScheduleRunHaveNoEffectAfterACheckpoint) {
  create_volume(1);
  create_snapshot(1, "manual");
  const auto take_run = [&](uint64_t run) {
    proto::CreateSnapshotSetRequest request;
    request.set_name(fmt::format("run-{}", run));
    request.mutable_run()->set_schedule(7);
    request.mutable_run()->set_run(run);
    return apply_command(commands::kCreateSnapshotSet, request)->created_count();
  };
  const auto expire_snapshots = [&](uint64_t run) {
    proto::DeleteSnapshotSetRequest request;
    request.mutable_expired()->mutable_run()->set_schedule(7);
    request.mutable_expired()->mutable_run()->set_run(run);
    request.mutable_expired()->set_keep_count(1);
    return apply_command(commands::kDeleteSnapshotSet, request)->deleted_count();
  };
  EXPECT_EQ(take_run(10) + take_run(11) + take_run(12), 3);
  ASSERT_TRUE(restore_pieces(machine, read_pieces(*machine.capture_checkpoint())));
  EXPECT_EQ(expire_snapshots(11), 0);
  EXPECT_EQ(expire_snapshots(12), 2);
  EXPECT_EQ(take_run(10) + take_run(12), 0);
  EXPECT_THAT(get_state().volumes.get(VolumeId(1)).snapshots,
              testing::ElementsAre(testing::Field(&SnapshotState::name, "manual"),
                                   testing::Field(&SnapshotState::name, "run-12")));
}

TEST_F(ShardVolumeTest, DeletionPageCountsEachExpiredSnapshot) {
  create_volume(1);
  create_volume(2);
  proto::CreateSnapshotSetRequest creation;
  creation.mutable_run()->set_schedule(1);
  for (const uint64_t run : {1, 2}) {
    creation.set_name(std::to_string(run));
    creation.mutable_run()->set_run(run);
    ASSERT_TRUE(apply_command(commands::kCreateSnapshotSet, creation));
  }
  proto::DeleteSnapshotSetRequest deletion;
  *deletion.mutable_expired()->mutable_run() = creation.run();
  deletion.set_page_size(2);
  const auto response = apply_command(commands::kDeleteSnapshotSet, deletion);
  EXPECT_EQ(response->deleted_count(), 2);
  EXPECT_EQ(response->next_start_after(), 1);
}

TEST_F(ShardVolumeTest, RollbackStartsAnEmptyMapAndKeepsSnapshots) {
  Writer writer = open_volume(1);
  write_run(writer, 1);
  create_snapshot(1, "first");
  write_run(writer, 3);
  create_snapshot(1, "second");
  const auto request = make_targets_request(1, "first");
  EXPECT_EQ(get_error_code(apply_command(commands::kRollbackVolumes, request)),
            ErrorCode::kConflict);
  detach_target(1);
  ASSERT_EQ(get_error_code(apply_command(commands::kRollbackVolumes, request)), std::nullopt);
  const VolumeState& volume = get_state().volumes.get(VolumeId(1));
  EXPECT_EQ(volume.snapshots.size(), 2);
  EXPECT_EQ(get_state().maps.get(volume.map).parent,
            (MapReference{kShard, writer.map, Version(1)}));
  EXPECT_FALSE(get_map(writer).is_writable);
  ASSERT_TRUE(apply_command(commands::kDeleteSnapshots, request));
  EXPECT_THAT(make_map_header(get_map(writer)).snapshot_versions(), testing::ElementsAre(1, 2));
  delete_volume(1);
  EXPECT_TRUE(get_state().maps.empty());
}

TEST_F(ShardVolumeTest, AncestorsStayUntilTheLastDescendantIsDeleted) {
  for (uint64_t volume = 1; volume <= 2; ++volume) {
    create_volume(volume);
    create_snapshot(volume, "base");
    ASSERT_EQ(
        create_clone(volume + 1, pin_snapshot(volume, "base", volume + 1)->pins(0).reference()),
        std::nullopt);
    delete_volume(volume);
  }
  EXPECT_EQ(get_state().maps.size(), 3);
  EXPECT_TRUE(queries::list_snapshots(get_state(), {}, 10)->snapshots().empty());
  delete_volume(3);
  EXPECT_TRUE(get_state().maps.empty());
  EXPECT_TRUE(get_state().pins.empty());
}

TEST_F(ShardVolumeTest, AbortedPinCannotBeTakenOrUsed) {
  create_volume(1);
  create_snapshot(1, "base");
  const proto::MapReference parent = pin_snapshot(1, "base", 2)->pins(0).reference();
  proto::UnpinSnapshotsRequest request;
  request.add_clones(2);
  ASSERT_TRUE(apply_command(commands::kUnpinSnapshots, request));
  EXPECT_EQ(get_error_code(pin_snapshot(1, "base", 2)->pins(0).status()), ErrorCode::kConflict);
  EXPECT_EQ(create_clone(2, parent), ErrorCode::kConflict);
  delete_volume(1);
  EXPECT_TRUE(get_state().maps.empty());
}

}  // namespace
}  // namespace caldera::shard_test
