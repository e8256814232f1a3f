// Bounds, in virtual time, the stall of writes while a shard's leader fails. All settings of Raft
// and of the gateway are the defaults.
#include <fmt/ranges.h>

#include "cluster/gateway_fixture.h"
#include "management/status.h"
#include "management/volumes.h"
#include "metadata/request_forwarding.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/cluster_methods.h"
#include "protocol/volume_methods.h"
#include "raft/methods.h"

namespace caldera {
namespace {

constexpr Duration kMaxStall = 250ms;
constexpr Duration kMaxRelocationTime = 3s;
constexpr ShardId kShard(1);

// The parameter is the seed. Odd seeds have the round trip of separate machines.
class LeaderFaultTest : public GatewayFixture, public testing::WithParamInterface<int> {
 protected:
  void start_writes(std::optional<Duration> latency = {}) {
    SimulatorOptions options;
    if (latency || GetParam() % 2 == 1) {
      options.network.min_latency = latency.value_or(1ms);
      options.network.max_latency = options.network.min_latency * 3 / 2;
    }
    cluster.emplace(GetParam(), configuration, options);
    ASSERT_TRUE(run(cluster->wait_until_ready()));
    ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {kVolume}, kMiB)));
    client = &connect(attach_volume(kVolume));
    cluster->get_client().spawn(repeat_requests());
    run_for(cluster->get_simulator().get_random().draw_duration(1s, 2s));
    leader = &find_leader();
    max_latency = {};
  }

  // The reads need the lease.
  Task<> repeat_requests() {
    for (uint64_t index = 0;; ++index) {
      const uint64_t offset = index / 2 % 16 * kBlockSize;
      request_time = cluster->get_simulator().get_time();
      EXPECT_TRUE(co_await (index % 2 == 0
                                ? client->call(nbd::Command::kWrite, offset, kBlockSize,
                                               Buffer::copy_from(to_bytes(make_block('a'))))
                                : client->call(nbd::Command::kRead, offset, kBlockSize, {})));
      max_latency = std::max(max_latency, cluster->get_simulator().get_time() - request_time);
      co_await sleep_for(3ms);
    }
  }

  // Runs for `duration`. Returns the longest request since the last call, in milliseconds.
  int64_t measure_stall_ms(Duration duration) {
    run_for(duration);
    return std::max(std::exchange(max_latency, {}),
                    cluster->get_simulator().get_time() - request_time) /
           1ms;
  }

  Process& find_leader() {
    const auto health =
        run(cluster->make_context().cluster.call_shard(kShard, methods::kGetGroupHealth, {}));
    return cluster->get_node(parse_address(health.value().leader_address()).value().host).process;
  }

  std::vector<std::string> list_follower_names() {
    std::vector<std::string> names;
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      if (&node->process != leader) {
        names.push_back(node->get_name());
      }
    }
    return names;
  }

  uint64_t get_term() {
    const auto report = run(cluster->make_context().cluster.get_rpc().call(
        leader->get_address(), raft::kGetHostReport, {}));
    return report.value().body.replicas(kShard.value).hard_state().term();
  }

  std::string get_problems() {
    return fmt::to_string(
        fmt::join(run(management::get_status(cluster->make_context())).problems, " "));
  }

  SimulatedLinks& get_links() { return cluster->get_simulator().get_links(); }
  std::string get_gateway_name() { return get_process(NodeRole::kGateway).get_name(); }

  // Expects normal latency soon, also after the time at which leadership returns to a healthy node.
  void expect_relocation() {
    run_for(kMaxRelocationTime);
    EXPECT_NE(&find_leader(), leader);
    max_latency = {};
    EXPECT_LT(measure_stall_ms(ClusterOptions().leader_return_delay + 5s), 40);
    EXPECT_PRED_FORMAT2(testing::IsSubstring, leader->get_name(), get_problems());
    get_links().heal();
    run_for(8s);
    EXPECT_EQ(get_problems(), "");
  }

  simulation::ClusterConfiguration configuration{.metadata_node_count = 7};
  nbd::Client* client = nullptr;
  Process* leader = nullptr;
  Instant request_time;
  Duration max_latency{};
};

TEST_P(LeaderFaultTest, KilledLeader) {
  start_writes();
  leader->crash();
  EXPECT_LT(measure_stall_ms(2s), kMaxStall / 2 / 1ms);
}

TEST_P(LeaderFaultTest, SuccessiveLeadersArePaused) {
  start_writes();
  for (int count = 0; count < 6; ++count) {
    leader = &find_leader();
    leader->pause();
    EXPECT_LT(measure_stall_ms(1500ms), kMaxStall / 1ms);
    leader->resume();
    EXPECT_LT(measure_stall_ms(1500ms), kMaxStall / 1ms);
  }
}

TEST_P(LeaderFaultTest, LeaderAndTwoFollowersLosePower) {
  start_writes();
  leader->lose_power();
  for (const size_t index : {GetParam() % 3, 3}) {
    cluster->get_node(list_follower_names()[index]).process.lose_power();
  }
  EXPECT_LT(measure_stall_ms(2s), kMaxStall / 1ms);
}

TEST_P(LeaderFaultTest, LeaderIsCutFromItsFollowers) {
  start_writes();
  std::vector<std::string> followers = list_follower_names();
  followers.erase(followers.begin(), followers.begin() + GetParam() % 3);
  get_links().partition({leader->get_name()}, followers);
  EXPECT_LT(measure_stall_ms(2s), kMaxStall / 1ms);
  get_links().heal();
  EXPECT_LT(measure_stall_ms(2s), kMaxStall / 1ms);
}

TEST_P(LeaderFaultTest, LeaderSendsButDoesNotReceive) {
  start_writes();
  for (const std::string& follower : list_follower_names()) {
    get_links().block_link(follower, leader->get_name());
  }
  EXPECT_LT(measure_stall_ms(2s), kMaxStall / 1ms);
}

TEST_P(LeaderFaultTest, LeaderIsCutFromOneOfTwoGateways) {
  start_writes();
  EXPECT_EQ(read_block(connect(create_and_attach_snapshot("snapshot")), 0), make_block('a'));
  const uint64_t term = get_term();
  get_links().partition({leader->get_name()}, {get_gateway_name()});
  EXPECT_LT(measure_stall_ms(ShardOptions().session_timeout + 2s), kMaxStall / 2 / 1ms);
  EXPECT_PRED_FORMAT2(testing::IsSubstring,
                      fmt::format("{} to {}", get_gateway_name(), leader->get_name()),
                      get_problems());
  get_links().heal();
  EXPECT_LT(measure_stall_ms(5s), kMaxStall / 2 / 1ms);
  EXPECT_EQ(get_problems(), "");
  EXPECT_EQ(get_term(), term);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaderFaultTest, testing::Range(1, 5));

class LastingLeaderFaultTest : public LeaderFaultTest {};

TEST_P(LastingLeaderFaultTest, LeadershipLeavesANodeThatNoGatewayReaches) {
  start_writes();
  get_links().partition({leader->get_name()}, {get_gateway_name()});
  expect_relocation();
}

TEST_P(LastingLeaderFaultTest, LeadershipLeavesASlowNode) {
  start_writes();
  get_links().set_host_delay(leader->get_name(), GetParam() % 2 == 1 ? 50ms : 8ms);
  expect_relocation();
}

TEST_P(LastingLeaderFaultTest, LeadershipLeavesALossyNode) {
  start_writes();
  get_links().set_host_loss(leader->get_name(), 0.02);
  expect_relocation();
}

TEST_P(LastingLeaderFaultTest, LeadershipLeavesANodeThatRarelyRuns) {
  start_writes();
  for (Duration elapsed{}; elapsed < kMaxRelocationTime; elapsed += 50ms) {
    leader->pause();
    run_for(45ms);
    leader->resume();
    run_for(5ms);
  }
  EXPECT_NE(&find_leader(), leader);
}

// The pauses count as CPU time, so each stands for one loop iteration. Any successor would have the
// same work.
TEST_P(LastingLeaderFaultTest, LeadershipLeavesABusyNodeOnlyIfItsLinksAreSlow) {
  configuration.metadata.raft.get_cpu_time = [] { return get_time().time_since_epoch(); };
  start_writes();
  const auto run_busy_leader = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      leader->pause();
      run_for(20ms);
      leader->resume();
      run_for(1us);
    }
  };
  const uint64_t term = get_term();
  run_busy_leader(10s);
  ASSERT_EQ(get_term(), term);

  get_links().set_host_delay(leader->get_name(), 100ms);
  run_busy_leader(kMaxRelocationTime);
  EXPECT_NE(&find_leader(), leader);
}

// The leader's time slice is shorter than a round trip, so even its fastest ping includes a pause.
TEST_P(LastingLeaderFaultTest, NoNodeIsSlowWhileAllWaitForACpu) {
  start_writes();
  const uint64_t term = get_term();
  for (int step = 0; step < 2000; ++step) {
    for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      node->process.pause();
    }
    run_for(9ms);
    for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      if (&node->process != leader || step % 5 == 4) {
        node->process.resume();
      }
    }
    run_for(1us);
  }
  EXPECT_EQ(get_problems(), "");
  EXPECT_EQ(get_term(), term);
}

class PausedPeersTest : public LeaderFaultTest {};

INSTANTIATE_TEST_SUITE_P(Seeds, PausedPeersTest, testing::Range(1, 13));

TEST_P(PausedPeersTest, PausesOfItsPeersMakeNoNodeSlow) {
  start_writes();
  for (Duration duration = 700ms; duration < 2s; duration += 200ms) {
    // The delay starts comparisons, during which most links of the other nodes then fall silent.
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      get_links().set_host_delay(node->get_name(), duration / 50);
    }
    run_for(300ms);
    for (size_t index = 0; index < 4; ++index) {
      get_process(NodeRole::kMetadata, index).pause();
    }
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      get_links().set_host_delay(node->get_name(), {});
    }
    run_for(duration);
    for (size_t index = 0; index < 4; ++index) {
      get_process(NodeRole::kMetadata, index).resume();
    }
    run_for(1500ms);
    ASSERT_PRED_FORMAT2(testing::IsNotSubstring, "lose packets", get_problems());
  }
}

TEST_P(LastingLeaderFaultTest, SlowLinksStartNoElection) {
  start_writes(GetParam() * 50ms);
  const uint64_t term = get_term();
  run_for(30s);
  EXPECT_EQ(get_term(), term);
  EXPECT_EQ(get_problems(), "");
}

// The delays grow to twice the timeout of a leader that is suspected on an idle machine.
TEST_P(LastingLeaderFaultTest, SchedulingDelaysStartNoElection) {
  start_writes();
  const uint64_t term = get_term();
  SeededRandom& random = cluster->get_simulator().get_random();
  for (int step = 1; step <= 150; ++step) {
    std::vector<Process*> processes;
    for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      if (random.draw_bool(0.5)) {
        processes.push_back(&node->process);
      }
    }
    std::ranges::for_each(processes, &Process::pause);
    run_for(random.draw_duration(0s, std::min(step * 10ms, 300ms)));
    std::ranges::for_each(processes, &Process::resume);
    run_for(5ms);
  }
  EXPECT_EQ(get_term(), term);
}

TEST_P(LastingLeaderFaultTest, PausesOfTheWholeMachineStartNoElection) {
  start_writes();
  const uint64_t term = get_term();
  for (const Duration duration : {1000ms, 200ms, 3000ms, 500ms}) {
    std::ranges::for_each(cluster->get_nodes(), &Process::pause,
                          [](simulation::Node& node) -> Process& { return node.process; });
    run_for(duration);
    std::ranges::for_each(cluster->get_nodes(), &Process::resume,
                          [](simulation::Node& node) -> Process& { return node.process; });
    run_for(1s);
  }
  EXPECT_EQ(get_term(), term);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LastingLeaderFaultTest, testing::Range(1, 3));

using RequestForwardingTest = GatewayFixture;

TEST_F(RequestForwardingTest, RefusesMethodsThatGatewaysMayNotCall) {
  start_cluster();
  const auto is_denied = [&](uint32_t method_id, const std::string& body) {
    rpc::Received<proto::ForwardRequest> request{.caller_role = Role::kGateway};
    request.body.set_shard(kShard.value);
    request.body.set_method_id(method_id);
    request.body.set_request(body);
    return has_error(
        run(forward_request(nullptr, cluster->make_context().cluster.get_rpc(), request)),
        ErrorCode::kPermissionDenied);
  };
  EXPECT_TRUE(is_denied(methods::kDeleteVolumes.id, ""));
  proto::ServiceHeartbeatRequest heartbeat;
  heartbeat.set_role(proto::ServiceHeartbeatRequest::ROLE_METADATA);
  EXPECT_TRUE(is_denied(methods::kServiceHeartbeat.id, heartbeat.SerializeAsString()));
  heartbeat.set_role(proto::ServiceHeartbeatRequest::ROLE_GATEWAY);
  EXPECT_FALSE(is_denied(methods::kServiceHeartbeat.id, heartbeat.SerializeAsString()));
}

}  // namespace
}  // namespace caldera
