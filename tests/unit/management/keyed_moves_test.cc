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

TEST_F(KeyedMovesTest, RetryAfterSeveralMovesGetsTheFirstResult) {
  const Attempt first = begin_attempt("key");
  move_volume("vm", 2);
  ASSERT_THAT(resume_attempt(first, create_snapshot), is_success());
  ASSERT_THAT(run(delete_snapshots, {snapshot}), is_success());
  for (const uint32_t shard : {1, 2, 1}) {
    move_volume("vm", shard);
  }
  EXPECT_THAT(run(run_with_key, "key", create_snapshot), is_success());
  EXPECT_THAT(list_all_snapshots(), IsEmpty());
}

Task<Result<proto::IdempotentResponse>> run_after_interference(StatusOperation& interference,
                                                               StatusOperation operation,
                                                               Context context) {
  if (const StatusOperation pending = std::exchange(interference, nullptr)) {
    CO_RETURN_IF_ERROR(co_await pending({context.cluster, context.deadline}));
  }
  const Status status = co_await operation(context);
  proto::IdempotentResponse response;
  response.set_status(has_error(status, kRequestExpired) ? 410 : 409);
  if (status) {
    response.set_status(200);
  }
  co_return response;
}

// Runs `interference` once, between the record of the key and the lookup of `operation`.
Task<Status> run_key_after_interference(Context context, StatusOperation interference,
                                        StatusOperation operation) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await run_idempotently(
                                               context, "key", "",
                                               std::bind_front(run_after_interference,
                                                               std::ref(interference), operation)));
  co_return response.status() == 200
      ? Status()
      : make_error(ErrorCode::kConflict, "status {}", response.status());
}

Task<Status> move_volume_twice(Context context) {
  const std::vector<std::string> names{"vm"};
  CO_RETURN_IF_ERROR(co_await move_volumes_to_shard(context, names, ShardId(2), true));
  co_return co_await move_volumes_to_shard(context, names, ShardId(1), true);
}

TEST_F(KeyedMovesTest, OnlyAttemptSucceedsAfterTwoMoves) {
  EXPECT_THAT(run(run_key_after_interference, move_volume_twice, create_snapshot), is_success());
  EXPECT_THAT(list_all_snapshots(), SizeIs(1));
}

TEST_F(KeyedMovesTest, OnlyAttemptSnapshotsVolumesThatAMoveHasSeparated) {
  const StatusOperation move = bind_arguments(move_volumes_to_shard, {"other"}, ShardId(2), true);
  const StatusOperation create =
      bind_arguments(create_atomic_snapshots, {snapshot, {"other", "first"}});
  EXPECT_THAT(run(run_key_after_interference, move, create), is_success());
  EXPECT_THAT(list_all_snapshots(), SizeIs(2));
}

Task<Status> create_without_response(std::vector<SnapshotName> names, Context context) {
  CO_RETURN_IF_ERROR(co_await create_atomic_snapshots(context, std::move(names)));
  co_return make_error(ErrorCode::kUnavailable, "the server has failed");
}

Task<Status> retry_and_delete(Context context, std::vector<SnapshotName> names) {
  std::ignore =
      co_await run_with_key(context, "key", std::bind_front(create_without_response, names));
  co_return co_await delete_snapshots(context, names);
}

Task<Status> retry_delete_and_move_twice(Context context, std::vector<SnapshotName> names) {
  CO_RETURN_IF_ERROR(co_await retry_and_delete(context, std::move(names)));
  co_return co_await move_volume_twice(context);
}

TEST_F(KeyedMovesTest, FirstAttemptGetsTheResultOfAnotherAfterTwoMoves) {
  const std::vector<SnapshotName> names{snapshot};
  EXPECT_THAT(run(run_key_after_interference, bind_arguments(retry_delete_and_move_twice, names),
                  bind_arguments(create_atomic_snapshots, names)),
              is_success());
  EXPECT_THAT(list_all_snapshots(), IsEmpty());
}

Task<Status> retry_delete_and_move(Context context, std::vector<SnapshotName> names) {
  CO_RETURN_IF_ERROR(co_await retry_and_delete(context, std::move(names)));
  const std::vector<std::string> moved_names{"other"};
  co_return co_await move_volumes_to_shard(context, moved_names, ShardId(2), true);
}

TEST_F(KeyedMovesTest, FirstAttemptKeepsItsPrefixAfterAnotherHasBegun) {
  const std::vector<SnapshotName> names{snapshot, {"other", "first"}};
  EXPECT_THAT(run(run_key_after_interference, bind_arguments(retry_delete_and_move, names),
                  bind_arguments(create_atomic_snapshots, names)),
              is_error(ErrorCode::kConflict, "status 410"));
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
