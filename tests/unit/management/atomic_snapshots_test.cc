#include "management/requests.h"
#include "management/snapshots.h"
#include "management/volume_groups.h"
#include "management/volumes.h"
#include "protocol/volume_group_methods.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using AtomicSnapshotsTest = ClusterFixture;

TEST_F(AtomicSnapshotsTest, TakesAllSnapshotsOrNone) {
  start_cluster(0, 1);
  ASSERT_THAT(run(create_volumes, {"root", "other"}, kMiB), is_success());
  ASSERT_THAT(run(create_volumes_in_shard, {"data", "log"}, kMiB, {"root"}), is_success());
  ASSERT_THAT(run(create_snapshots, {{"other", "old"}, {"log", "old"}}), is_success());
  ASSERT_THAT(run(clone_volumes_in_shard, {"other", "old"}, {"clone"}, {"root"}), is_success());

  EXPECT_THAT(run(create_atomic_snapshots, {{"root", "new"}, {"other", "newer"}}),
              is_error(ErrorCode::kConflict, "one name"));
  EXPECT_THAT(run(create_atomic_snapshots, {{"root", "old"}, {"other", "old"}}),
              is_error(ErrorCode::kAlreadyExists, "other@old"));
  EXPECT_THAT(run(create_atomic_snapshots, {{"root", "old"}, {"log", "old"}}),
              is_error(ErrorCode::kAlreadyExists, "log@old"));
  EXPECT_EQ(run(list_snapshots, std::nullopt).value().size(), 2);

  EXPECT_THAT(run(create_atomic_snapshots,
                  {{"root", "new"}, {"data", "new"}, {"log", "new"}, {"clone", "new"}}),
              is_success());
  EXPECT_EQ(run(list_snapshots, std::nullopt).value().size(), 6);
}

TEST_F(AtomicSnapshotsTest, ListingCoversOnlyTheSelectedVolumes) {
  start_cluster(0, 1);
  ASSERT_THAT(run(create_volumes, {"root", "other"}, kMiB), is_success());
  ASSERT_THAT(run(set_volume_group, {"vm", {"root"}}), is_success());
  ASSERT_THAT(run(set_volume_group, {"other", {"other"}}), is_success());
  proto::FindVolumesRequest selection;
  selection.add_names("root");
  const auto list =
      get_client_process()
          .run(call_cluster_group(make_context(), methods::kListVolumeGroups, selection))
          .value();
  ASSERT_EQ(list.groups_size(), 1);
  EXPECT_EQ(list.groups(0).name(), "vm");
}

TEST_F(AtomicSnapshotsTest, GroupFollowsRenamesAndDeletions) {
  start_cluster(0, 1);
  ASSERT_THAT(run(create_volumes, {"root", "data", "log"}, kMiB), is_success());
  ASSERT_THAT(run(set_volume_group, {"vm", {"root", "data", "log"}}), is_success());
  EXPECT_THAT(run(set_volume_group, {"other", {"root"}}), is_error(ErrorCode::kConflict, "'vm'"));
  EXPECT_THAT(run(set_volume_group, {"vm", {"absent"}}), is_error(ErrorCode::kNotFound, "absent"));
  ASSERT_THAT(run(rename_volume, "root", "system"), is_success());
  ASSERT_THAT(run(delete_volumes, {"log"}), is_success());
  ASSERT_THAT(run(create_volumes, {"log"}, kMiB), is_success());
  EXPECT_THAT(run(list_volume_groups).value().at(0).volumes,
              testing::ElementsAre("data", "system"));
}

}  // namespace
}  // namespace caldera::management
