#include "protocol/group_client.h"

#include <gtest/gtest.h>

#include "protocol/shard_methods.h"
#include "rpc/server.h"
#include "runtime/task_scope.h"
#include "support/simulator.h"

namespace caldera {
namespace {

class GroupClientTest : public testing::Test {
 protected:
  GroupClientTest() {
    std::vector<Address> addresses;
    for (size_t index = 0; index < 3; ++index) {
      replicas.push_back(&simulator.add_process(fmt::format("m{}", index)));
      addresses.push_back(replicas.back()->get_address());
      start_server(index);
    }
    group =
        &client.create<GroupClient>(client.create<rpc::Client>(client.get_runtime()), addresses);
  }

  void start_server(size_t index) {
    Process& replica = *replicas[index];
    auto& server = replica.create<rpc::Server>(replica.get_runtime());
    server.handle(methods::kOpenSession,
                  std::bind_front(&GroupClientTest::handle_open, this, index));
    EXPECT_TRUE(replica.execute([&] { return server.listen(replica.get_address()); }));
  }

  Task<Result<proto::OpenSessionResponse>> handle_open(size_t index,
                                                       proto::OpenSessionRequest /*request*/) {
    called_replicas.push_back(index);
    if (index != leader_index) {
      co_return std::unexpected(Error{ErrorCode::kNotLeader, "not the leader",
                                      format_address(replicas[leader_index]->get_address())});
    }
    co_await sleep_for(leader_delay);
    co_return leader_result;
  }

  Result<proto::OpenSessionResponse> call_group(Duration timeout = 60s) {
    return client.run(group->call(methods::kOpenSession, {},
                                  {.deadline = client.get_clock().get_time() + timeout}));
  }

  Task<Result<proto::OpenSessionResponse>> start_hedged_call() {
    return group->call(methods::kOpenSession, request,
                       {.attempt_timeout = 8s,
                        .hedge_delay = kDataPathHedgeDelay,
                        .has_unknown_attempt = &has_unknown_attempt});
  }

  Simulator simulator{1};
  Process& client = simulator.add_process("client");
  std::vector<Process*> replicas;
  GroupClient* group;
  size_t leader_index = 2;
  Duration leader_delay{};
  Result<proto::OpenSessionResponse> leader_result;
  std::vector<size_t> called_replicas;
  proto::OpenSessionRequest request;
  bool has_unknown_attempt = false;
};

TEST_F(GroupClientTest, FollowsTheHintAndRemembersTheLeader) {
  EXPECT_TRUE(call_group());
  EXPECT_TRUE(call_group());
  EXPECT_EQ(called_replicas, (std::vector<size_t>{0, 2, 2}));
}

TEST_F(GroupClientTest, SkipsCrashedAndPausedReplicas) {
  replicas[0]->crash();
  replicas[1]->pause();
  EXPECT_TRUE(call_group());
}

TEST_F(GroupClientTest, JitterBoundsTheRateOfRetries) {
  leader_result = make_error(ErrorCode::kOverloaded, "overloaded");
  group->set_retry_jitter(1s, client.get_runtime().random);
  EXPECT_TRUE(has_error(call_group(20s), ErrorCode::kUnavailable));
  EXPECT_NEAR(called_replicas.size(), 40, 15);
}

TEST_F(GroupClientTest, ExtendsTheTimeoutForASlowLeader) {
  leader_delay = 3s;
  EXPECT_TRUE(call_group());
}

TEST_F(GroupClientTest, HedgesDoNotRepeatTheRequestToASlowLeader) {
  leader_delay = 700ms;
  EXPECT_TRUE(client.run(start_hedged_call()));
  EXPECT_EQ(std::ranges::count(called_replicas, leader_index), 1);
  EXPECT_GT(std::ranges::count(called_replicas, 1), 0);
}

TEST_F(GroupClientTest, HedgeFindsTheSuccessorOfASilentLeaderForAllCalls) {
  EXPECT_TRUE(call_group());
  replicas[std::exchange(leader_index, 1)]->pause();
  replicas[0]->pause();
  const Instant start_time = simulator.get_time();
  std::vector<Task<Result<proto::OpenSessionResponse>>> calls;
  calls.push_back(group->call(methods::kOpenSession, request));
  calls.push_back(start_hedged_call());
  for (const auto& result : client.run(wait_for_all(std::move(calls)))) {
    EXPECT_TRUE(result);
  }
  EXPECT_LT(simulator.get_time() - start_time, 2 * kDataPathHedgeDelay);
  EXPECT_TRUE(has_unknown_attempt);
}

TEST_F(GroupClientTest, ControlCallWaitsForASlowLeaderAndAsksOneFollower) {
  leader_delay = 3500ms;
  EXPECT_TRUE(
      client.run(group->call(methods::kOpenSession, request, {.lane = rpc::Lane::kControl})));
  EXPECT_EQ(called_replicas, (std::vector<size_t>{0, 2, 0, 0, 0}));
}

TEST_F(GroupClientTest, ControlCallFindsTheSuccessorOfAPausedLeader) {
  EXPECT_TRUE(call_group());
  replicas[std::exchange(leader_index, 1)]->pause();
  const Instant start_time = simulator.get_time();
  EXPECT_TRUE(
      client.run(group->call(methods::kOpenSession, request, {.lane = rpc::Lane::kControl})));
  EXPECT_LT(simulator.get_time() - start_time, 1100ms);
}

TEST_F(GroupClientTest, ControlCallReconnectsToALeaderThatLostPowerAfterItsRequest) {
  EXPECT_TRUE(call_group());
  leader_delay = 1h;
  std::optional<Result<proto::OpenSessionResponse>> result;
  client.execute([&] {
    client.spawn(store_result(
        group->call(methods::kOpenSession, request, {.lane = rpc::Lane::kControl}), result));
  });
  simulator.run_for(100ms);
  replicas[leader_index]->lose_power();
  simulator.run_for(500ms);
  leader_delay = {};
  replicas[leader_index]->restart();
  start_server(leader_index);
  simulator.run_for(1s);  // A heartbeat must arrive within the node timeout of 3 s.

  EXPECT_TRUE(result && *result);
}

TEST_F(GroupClientTest, DoesNotRetryADefiniteError) {
  leader_index = 0;
  leader_result = make_error(ErrorCode::kFenced, "fenced");
  EXPECT_TRUE(has_error(call_group(), ErrorCode::kFenced));
  EXPECT_EQ(called_replicas.size(), 1);
}

TEST_F(GroupClientTest, FailsAtTheDeadline) {
  replicas[2]->lose_power();
  EXPECT_TRUE(has_error(call_group(5s), ErrorCode::kUnavailable));
  EXPECT_LT(simulator.get_time(), Instant(5500ms));
}

}  // namespace
}  // namespace caldera
