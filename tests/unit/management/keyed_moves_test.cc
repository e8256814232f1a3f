// Operations with an idempotency key, whose volumes move between shards between their attempts.
#include "management/shard_moves.h"
#include "management/snapshots.h"
#include "management/targets.h"
#include "unit/management/keyed_attempts.h"

namespace caldera::management {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class KeyedMovesTest : public KeyedAttemptsFixture {
 protected:
  void SetUp() override {
    start_cluster(12);
    ASSERT_THAT(run(create_volumes, {"vm", "other"}, kMiB), is_success());
    move_volume("vm", 1);
    move_volume("other", 1);
  }

  void move_volume(const std::string& name, uint32_t shard) {
    ASSERT_THAT(run(move_volumes_to_shard, {name}, ShardId(shard), true), is_success());
  }

  std::vector<SnapshotInfo> list_all_snapshots() {
    return run(list_snapshots, std::nullopt).value();
  }

  const SnapshotName snapshot{"vm", "first"};
  const StatusOperation create_snapshot = bind_arguments(create_snapshots, {snapshot});
};

TEST_F(KeyedMovesTest, RetryAfterAMoveGetsTheFirstResult) {
  ASSERT_THAT(resume_attempt(begin_attempt("key"), create_snapshot), is_success());
  ASSERT_THAT(run(delete_snapshots, {snapshot}), is_success());
  move_volume("vm", 2);
  for (uint32_t shard = 0; shard <= kShardCount; ++shard) {
    find_leader(ShardId(shard)).restart();
  }
  EXPECT_THAT(run(run_with_key, "key", create_snapshot), is_success());
  EXPECT_THAT(list_all_snapshots(), IsEmpty());
}

TEST_F(KeyedMovesTest, RetryFinishesAnOperationThatAMoveHasPreceded) {
  const Attempt first = begin_attempt("key");
  move_volume("vm", 2);
  ASSERT_THAT(run(run_with_key, "key", create_snapshot), is_success());
  ASSERT_THAT(run(delete_snapshots, {snapshot}), is_success());
  EXPECT_THAT(resume_attempt(first, create_snapshot), is_success());
  EXPECT_THAT(list_all_snapshots(), IsEmpty());
}

TEST_F(KeyedMovesTest, RetryAfterTwoMovesChangesNothing) {
  const Attempt first = begin_attempt("key");
  move_volume("vm", 2);
  ASSERT_THAT(resume_attempt(first, create_snapshot), is_success());
  ASSERT_THAT(run(delete_snapshots, {snapshot}), is_success());
  move_volume("vm", 1);
  EXPECT_THAT(run(run_with_key, "key", create_snapshot), is_error(kRequestExpired, "unknown"));
  EXPECT_THAT(list_all_snapshots(), IsEmpty());
}

Task<Status> create_located_snapshot(Target target, Context context) {
  return create_target_snapshot(context, std::move(target));
}

TEST_F(KeyedMovesTest, AttemptThatPausedAfterItsLookupFollowsTheRecordedRedirect) {
  const Attempt first = begin_attempt("key");
  const StatusOperation create =
      std::bind_front(create_located_snapshot, run(resolve_snapshots, {snapshot}).value().front());
  move_volume("vm", 2);
  ASSERT_THAT(resume_attempt(first, create), is_success());
  ASSERT_THAT(run(delete_snapshots, {snapshot}), is_success());
  move_volume("vm", 1);
  EXPECT_THAT(resume_attempt(first, create), is_success());
  EXPECT_THAT(list_all_snapshots(), IsEmpty());
}

TEST_F(KeyedMovesTest, SnapshotsOfVolumesThatAMoveHasSeparatedAreNotTakenAgain) {
  const std::vector<SnapshotName> names{snapshot, {"other", "first"}};
  const StatusOperation create = bind_arguments(create_atomic_snapshots, names);
  ASSERT_THAT(resume_attempt(begin_attempt("key"), create), is_success());
  ASSERT_THAT(run(delete_snapshots, names), is_success());
  move_volume("other", 2);
  EXPECT_THAT(run(run_with_key, "key", create), is_error(kRequestExpired, "unknown"));
  EXPECT_THAT(list_all_snapshots(), IsEmpty());
}

TEST_F(KeyedMovesTest, RetriedSnapshotOfAllVolumesReportsAMove) {
  const StatusOperation create = bind_arguments(create_snapshot_of_all_volumes, "all");
  move_volume("other", 2);
  ASSERT_THAT(resume_attempt(begin_attempt("key"), create), is_success());
  ASSERT_THAT(run(delete_snapshots, {{"other", "all"}}), is_success());
  move_volume("other", 1);
  EXPECT_THAT(run(run_with_key, "key", create), is_error(kRequestExpired, "unknown"));
  EXPECT_THAT(list_all_snapshots(), SizeIs(1));
}

}  // namespace
}  // namespace caldera::management
