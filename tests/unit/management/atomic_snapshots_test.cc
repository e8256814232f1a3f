#include "management/snapshots.h"
#include "management/volumes.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using AtomicSnapshotsTest = ClusterFixture;

TEST_F(AtomicSnapshotsTest, TakesAllSnapshotsOrNone) {
  start_cluster(0, 1);
  ASSERT_THAT(run(create_volumes, {"root", "other"}, kMiB), is_success());
  ASSERT_THAT(run(create_volumes_with_neighbor, {"data", "log"}, kMiB, "root"), is_success());
  ASSERT_THAT(run(create_snapshots, {{"other", "old"}, {"log", "old"}}), is_success());
  ASSERT_THAT(run(clone_volumes_with_neighbor, {"other", "old"}, {"clone"}, "root"), is_success());

  EXPECT_THAT(run(create_atomic_snapshots, {{"root", "new"}, {"other", "new"}}),
              is_error(ErrorCode::kConflict, "one shard"));
  EXPECT_THAT(run(create_atomic_snapshots, {{"root", "old"}, {"log", "old"}}),
              is_error(ErrorCode::kAlreadyExists, "log@old"));
  EXPECT_EQ(run(list_snapshots, std::nullopt).value().size(), 2);

  EXPECT_THAT(run(create_atomic_snapshots,
                  {{"root", "new"}, {"data", "new"}, {"log", "new"}, {"clone", "new"}}),
              is_success());
  EXPECT_EQ(run(list_snapshots, std::nullopt).value().size(), 6);
}

}  // namespace
}  // namespace caldera::management
