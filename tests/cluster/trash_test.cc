#include "management/trash.h"

#include "cluster/grown_cluster_fixture.h"
#include "cluster/metadata_loss_fixture.h"
#include "management/attachments.h"
#include "management/schedules.h"
#include "management/snapshots.h"
#include "management/usage.h"
#include "management/volume_changes.h"
#include "management/volume_groups.h"

namespace caldera {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// The first block of kVolume is 'b', and 'a' in its snapshot "first". Both are detached.
class TrashTest : public MetadataLossFixture {
 protected:
  void start_cluster(FormatVersion version = kNewestFormatVersion) {
    MetadataLossFixture::start_cluster(version);
    nbd::Client& client = connect(volume_uri);
    ASSERT_TRUE(write_block(client, 0, 'a'));
    ASSERT_TRUE(run(management::create_snapshots(make_context(), {{kVolume, "first"}})));
    ASSERT_TRUE(write_block(client, 0, 'b'));
    ASSERT_TRUE(run(management::detach_volumes(make_context(), {kVolume})));
  }

  management::Context make_context() { return cluster->make_context(); }
  Status move_to_trash(uint32_t keep_seconds = 3600) {
    return run(management::move_to_trash(make_context(), {kVolume}, keep_seconds));
  }
  Status restore_volume(const std::string& entry = kVolume, std::optional<std::string> name = {}) {
    return run(management::restore_from_trash(make_context(), entry, std::move(name)));
  }
  std::vector<management::TrashEntry> list_trash() {
    return run(management::list_trash(make_context())).value();
  }
  std::vector<management::SnapshotInfo> list_snapshots() {
    return run(management::list_snapshots(make_context(), std::nullopt)).value();
  }
};

TEST_F(TrashTest, HidesAVolumeAndRestoresItWithItsSnapshots) {
  start_cluster();
  ASSERT_TRUE(move_to_trash());
  run_for(20s);
  EXPECT_THAT(run(management::list_volumes(make_context())).value(), IsEmpty());
  EXPECT_THAT(list_snapshots(), IsEmpty());
  EXPECT_EQ(get_status().volume_count, 0);
  EXPECT_EQ(management::sum_usage(run(management::list_cluster_usage(make_context())).value())
                .trash_bytes,
            2 * kBlockSize);
  EXPECT_FALSE(
      run(management::attach_volumes(make_context(), {list_trash().at(0).volume.name}, {})));

  restart_nodes(NodeRole::kMetadata);
  ASSERT_TRUE(restore_volume());
  EXPECT_THAT(list_trash(), IsEmpty());
  EXPECT_EQ(read_block(connect(attach_volume(kVolume)), 0), make_block('b'));
  ASSERT_TRUE(run(management::clone_volume(make_context(), {kVolume, "first"}, "clone")));
  EXPECT_EQ(read_block(connect(attach_volume("clone")), 0), make_block('a'));
}

TEST_F(TrashTest, KeepsVolumesWithTheSameNameApart) {
  start_cluster();
  ASSERT_TRUE(move_to_trash());
  const std::string entry = list_trash().at(0).name;
  ASSERT_TRUE(run(management::create_volumes(make_context(), {kVolume}, kMiB)));
  EXPECT_TRUE(has_error(restore_volume(), ErrorCode::kAlreadyExists));
  ASSERT_TRUE(move_to_trash());
  EXPECT_TRUE(has_error(restore_volume(), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(run(management::delete_from_trash(make_context(), {kVolume})),
                        ErrorCode::kConflict));
  ASSERT_TRUE(restore_volume(entry, "old"));
  ASSERT_TRUE(run(management::delete_from_trash(make_context(), {kVolume})));
  EXPECT_TRUE(has_error(restore_volume(), ErrorCode::kNotFound));
  EXPECT_EQ(read_block(connect(attach_volume("old")), 0), make_block('b'));
}

TEST_F(TrashTest, ExpiryFreesTheSpaceUnderANewLeader) {
  start_cluster();
  ASSERT_TRUE(move_to_trash(60));
  restart_nodes(NodeRole::kMetadata);
  run_for(55s);
  EXPECT_THAT(list_trash(), SizeIs(1));
  run_for(20s);
  EXPECT_THAT(list_trash(), IsEmpty());
  EXPECT_THAT(run(management::list_cluster_usage(make_context())).value(), IsEmpty());
}

TEST_F(TrashTest, WrongClocksOnAllNodesExpireNothingEarly) {
  start_cluster();
  ASSERT_TRUE(move_to_trash(300));
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.get_clock().shift_wall_time(31 * 24h);
  }
  run_for(130s);
  restart_nodes(NodeRole::kMetadata);
  run_for(160s);
  EXPECT_THAT(list_trash(), SizeIs(1));
  run_for(40s);
  EXPECT_THAT(list_trash(), IsEmpty());
}

TEST_F(TrashTest, RestoredVolumeDoesNotExpire) {
  start_cluster();
  ASSERT_TRUE(move_to_trash(5));
  ASSERT_TRUE(restore_volume());
  run_for(20s);
  EXPECT_EQ(read_block(connect(attach_volume(kVolume)), 0), make_block('b'));
}

TEST_F(TrashTest, SnapshotSetsAndSchedulesSkipItAndItRejoinsItsGroup) {
  start_cluster();
  ASSERT_TRUE(run(management::create_volumes(make_context(), {"other"}, kMiB)));
  ASSERT_TRUE(run(management::set_volume_group(make_context(), {"vm", {"other", kVolume}})));
  const auto list_members = [&] {
    return run(management::list_volume_groups(make_context())).value().at(0).volumes;
  };
  ASSERT_TRUE(move_to_trash());
  EXPECT_THAT(list_members(), ElementsAre("other"));
  EXPECT_EQ(run(management::create_snapshot_of_all_volumes(make_context(), "first")).value(), 1);
  EXPECT_EQ(run(management::delete_snapshot_of_all_volumes(make_context(), "first")).value(), 1);
  ASSERT_TRUE(run(management::set_schedule(
      make_context(), {.name = "often", .interval_seconds = 5, .keep_count = 1})));
  run_for(12s);
  ASSERT_TRUE(run(management::delete_schedule(make_context(), "often")));
  EXPECT_THAT(list_snapshots(), testing::Not(IsEmpty()));
  EXPECT_EQ(list_trash().at(0).volume.snapshot_count, 1);
  ASSERT_TRUE(restore_volume());
  EXPECT_THAT(list_members(), ElementsAre("other", kVolume));
}

TEST_F(TrashTest, ShardRefusesAProtectedOrAttachedVolumeThatTheClientDidNotCheck) {
  start_cluster();
  const auto expect_refusals = [&] {
    EXPECT_TRUE(has_error(move_to_trash(), ErrorCode::kConflict));
    std::array<proto::ChangeVolumesRequest, 2> requests;
    requests[0].mutable_remove();
    requests[1].mutable_rename()->set_trash_seconds(1);
    const std::vector<std::string> names{kVolume};
    for (const proto::ChangeVolumesRequest& request : requests) {
      EXPECT_TRUE(has_error(run(management::change_volumes(make_context(), names, request)),
                            ErrorCode::kConflict));
    }
  };
  ASSERT_TRUE(run(management::set_volumes_protected(make_context(), {kVolume}, true)));
  restart_nodes(NodeRole::kMetadata);
  expect_refusals();
  ASSERT_TRUE(run(management::set_volumes_protected(make_context(), {kVolume}, false)));
  attach_volume(kVolume);
  expect_refusals();
  ASSERT_TRUE(run(management::detach_volumes(make_context(), {kVolume})));
  EXPECT_TRUE(run(management::delete_volumes(make_context(), {kVolume})));
}

TEST_F(TrashTest, NeedsFormatVersion2) {
  start_cluster(kFormatVersion1);
  EXPECT_THAT(move_to_trash().error().message, testing::HasSubstr("finalize-upgrade"));
  EXPECT_THAT(
      run(management::set_volumes_protected(make_context(), {kVolume}, true)).error().message,
      testing::HasSubstr("finalize-upgrade"));
}

// Shard 2, which has the volume "remote", is down.
class TrashBesideDownShardTest : public management::GrownClusterFixture {
 protected:
  void SetUp() override {
    start_cluster_with_remote_shard();
    execute(management::detach_volumes, {kVolume, "remote"});
    execute(management::move_to_trash, {kVolume}, 3600);
    apply_to_nodes({3, 4, 5}, &Process::crash);
  }

  management::Context make_context() {
    management::Context context = cluster->make_context();
    context.deadline = cluster->get_client().get_clock().get_time() + 10s;
    return context;
  }
};

TEST_F(TrashBesideDownShardTest, AnEntryOfAnotherShardIsRestored) {
  ASSERT_TRUE(run(management::restore_within_schedules(make_context(), kVolume, "restored")));
  EXPECT_TRUE(run(management::get_volume_info(make_context(), "restored")));
}

TEST_F(TrashBesideDownShardTest, AnEntryOfAnotherShardIsDeleted) {
  ASSERT_TRUE(run(management::delete_from_trash(make_context(), {kVolume})));
  EXPECT_TRUE(has_error(run(management::restore_from_trash(make_context(), kVolume, {})),
                        ErrorCode::kNotFound));
}

TEST_F(TrashBesideDownShardTest, AVolumeThatIsMovingToTheTrashDoesNotCountAsAbsent) {
  const std::vector<std::string> names{"remote"};
  proto::ChangeVolumesRequest request;
  request.mutable_rename()->set_trash_seconds(3600);
  ASSERT_FALSE(run(management::change_volumes(make_context(), names, request)));

  EXPECT_TRUE(has_error(run(management::restore_from_trash(make_context(), "remote", {})),
                        ErrorCode::kUnavailable));
  apply_to_nodes({3, 4, 5}, &Process::restart);
  execute(management::restore_from_trash, "remote", std::nullopt);
}

}  // namespace
}  // namespace caldera
