#include "management/idempotency.h"

#include "management/attachments.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using Response = Result<proto::IdempotentResponse>;

std::string describe_value(const std::vector<Attachment>& attachments) {
  return attachments.front().gateway + " " + attachments.front().uri;
}

std::string describe_value(uint64_t count) { return std::to_string(count); }

// The body of the response describes the result of `operation`.
template <typename T>
Task<Response> run_as_response(Task<Result<T>> operation) {
  const Result<T> result = co_await operation;
  if (has_error(result, ErrorCode::kUnavailable)) {
    co_return std::unexpected(result.error());
  }
  proto::IdempotentResponse response;
  response.set_status(result ? 200 : 409);
  if (!result) {
    response.set_body(result.error().message);
  } else if constexpr (!std::is_void_v<T>) {
    response.set_body(describe_value(*result));
  }
  co_return response;
}

template <typename T, typename... Parameters>
RepeatableOperation bind_operation(Task<Result<T>> (*operation)(Context, Parameters...),
                                   std::type_identity_t<Parameters>... arguments) {
  return [=](Context context) { return run_as_response(operation(context, arguments...)); };
}

// Stands for an API server that crashes after the operation, before it records the response.
Task<Response> lose_response(const RepeatableOperation& operation, Response& lost_response,
                             Context context) {
  lost_response = co_await operation(context);
  co_return make_error(ErrorCode::kUnavailable, "crashed");
}

// Before the first attempt of "key" validates anything, a second one takes effect and crashes.
Task<Response> run_after_other_attempt(const RepeatableOperation& operation,
                                       Response& lost_response, Context context) {
  if (!context.is_repeated()) {
    std::ignore = co_await run_idempotently(
        context, "key", "", std::bind_front(lose_response, operation, std::ref(lost_response)));
  }
  co_return co_await operation(context);
}

// Every operation that a plain retry would refuse or apply again, in an order in which all succeed.
std::vector<RepeatableOperation> list_operations() {
  const SnapshotName snapshot{"vm", "first"};
  return {bind_operation(create_volumes, {"vm"}, kGiB),
          bind_operation(attach_volumes, {"vm"}, {.is_forced = true}),
          bind_operation(attach_volumes, {"vm"}, {.is_forced = true}),
          bind_operation(attach_volumes, {"vm"}, {}),
          bind_operation(hand_over_volume, "vm", ClientId(1)),
          bind_operation(revoke_volume_client, "vm", ClientId(0), false),
          bind_operation(detach_volumes, {"vm"}),
          bind_operation(create_snapshots, {snapshot}),
          bind_operation(clone_volume, snapshot, "clone"),
          bind_operation(rename_volume, "clone", "copy"),
          bind_operation(create_snapshot_of_all_volumes, "all"),
          bind_operation(roll_back_snapshot, snapshot),
          bind_operation(delete_snapshots, {snapshot}),
          bind_operation(delete_volumes, {"vm"})};
}

class IdempotencyTest : public ClusterFixture {
 protected:
  void SetUp() override { start_cluster(); }

  void restart_leader(ShardId shard) {
    Process& leader = find_leader(shard);
    leader.lose_power();
    leader.restart();
    wait_until_nodes_up();
  }
};

TEST_F(IdempotencyTest, RetryAfterLostResponseAndLeaderChangesReturnsFirstResult) {
  for (int index = 0; const RepeatableOperation& operation : list_operations()) {
    const std::string key = std::to_string(index++);
    SCOPED_TRACE(key);
    Response lost_response;
    ASSERT_THAT(
        run(run_idempotently, key, "",
            std::bind_front(lose_response, operation, std::ref(lost_response)), /*scope=*/""),
        is_error(ErrorCode::kUnavailable, "crashed"));
    ASSERT_EQ(lost_response.value().status(), 200) << lost_response->body();
    for (uint32_t shard = 0; shard <= kShardCount; ++shard) {
      restart_leader(ShardId(shard));
    }
    EXPECT_EQ(run(run_idempotently, key, "", operation, /*scope=*/"").value().SerializeAsString(),
              lost_response->SerializeAsString());
  }
  EXPECT_THAT(run(list_volumes).value(),
              testing::ElementsAre(testing::Field(&VolumeInfo::name, "copy")));
}

TEST_F(IdempotencyTest, ConcurrentAttemptsAgree) {
  const auto run_after_delay = [](Duration delay, Task<Response> attempt) -> Task<Response> {
    co_await sleep_for(delay);
    co_return co_await attempt;
  };
  for (int index = 0; const RepeatableOperation& operation : list_operations()) {
    const std::string key = std::to_string(index++);
    SCOPED_TRACE(key);
    std::vector<Task<Response>> attempts;
    for (const Duration delay : {0us, 0us, 100us, 300us, 1000us, 3000us}) {
      attempts.push_back(
          run_after_delay(delay, run_idempotently(make_context(), key, "", operation)));
    }
    const std::vector<Response> responses =
        get_client_process().run(wait_for_all(std::move(attempts)));
    for (const Response& response : responses) {
      EXPECT_EQ(response.value().status(), 200) << response->body();
      EXPECT_EQ(response->body(), responses.front()->body());
    }
  }
}

TEST_F(IdempotencyTest, FirstAttemptDoesNotReportTheEffectOfALaterOneAsConflict) {
  const RepeatableOperation create = bind_operation(create_volumes, {"vm"}, kGiB);
  Response lost_response;
  const RepeatableOperation create_after_other_attempt =
      std::bind_front(run_after_other_attempt, create, std::ref(lost_response));
  EXPECT_EQ(
      run(run_idempotently, "key", "", create_after_other_attempt, /*scope=*/"").value().status(),
      200);
  EXPECT_EQ(lost_response.value().status(), 200);
}

}  // namespace
}  // namespace caldera::management
