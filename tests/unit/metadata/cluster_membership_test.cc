#include <gtest/gtest.h>

#include <set>

#include "metadata/cluster/membership_monitor.h"

namespace caldera {
namespace {

proto::NodeSpace make_space(uint64_t used_bytes) {
  constexpr uint64_t kCapacity = 1'000'000;
  proto::NodeSpace space;
  space.set_capacity_bytes(kCapacity);
  space.set_used_bytes(used_bytes);
  space.set_user_available_bytes(kCapacity - used_bytes);
  return space;
}

proto::StorageHeartbeatRequest make_heartbeat(NodeId node, uint64_t used_bytes) {
  proto::StorageHeartbeatRequest request;
  request.set_node(node.value);
  request.set_is_reconciled(true);
  *request.mutable_space() = make_space(used_bytes);
  return request;
}

NodeId get_node_id(uint32_t index) { return make_node_id(HostId(index + 1), 1); }

class ClusterMembershipTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 12;

  void SetUp() override { register_nodes(kNodeCount); }

  void register_nodes(uint32_t node_count) {
    for (uint32_t index = 0; index < node_count; ++index) {
      proto::RegisterStorageNodeRequest request;
      request.set_name(fmt::format("storage-{}", index));
      request.set_host(request.name());
      request.set_disk_uuid(request.name());
      request.set_address("s:1");
      *request.mutable_space() = make_space(0);
      ASSERT_TRUE(registry.register_storage_node(request));
    }
    monitor.synchronize_registry(registry);
  }

  // Every node but `silent_nodes` sends heartbeats.
  void advance_time(Duration duration, const std::set<uint32_t>& silent_nodes = {}) {
    for (; duration > 0s; duration -= options.liveness_interval) {
      for (uint32_t index = 0; index < kNodeCount; ++index) {
        if (!silent_nodes.contains(index)) {
          ASSERT_TRUE(monitor.record_storage_heartbeat(make_heartbeat(get_node_id(index), 0)));
        }
      }
      monitor.advance_time();
    }
  }

  proto::ClusterView get_view(const proto::ViewVersion& known_version = {}) const {
    proto::GetClusterViewRequest request;
    request.set_include_storage_nodes(true);
    *request.mutable_known_version() = known_version;
    proto::ClusterView view;
    monitor.fill_view(request, view);
    std::sort(view.mutable_storage_nodes()->begin(), view.mutable_storage_nodes()->end(),
              [](const auto& left, const auto& right) { return left.id() < right.id(); });
    return view;
  }

  bool is_up(int index) const { return get_view().storage_nodes(index).is_up(); }

  ClusterOptions options;
  NodeRegistry registry;
  MembershipMonitor monitor{options, 1};
};

TEST_F(ClusterMembershipTest, ReportsSilentNodeDownAfterTimeout) {
  advance_time(options.node_timeout, {0});
  EXPECT_TRUE(is_up(0));
  EXPECT_FALSE(monitor.make_membership().is_confirmed());
  advance_time(options.liveness_interval, {0});
  EXPECT_FALSE(is_up(0));
  EXPECT_TRUE(is_up(1));
  EXPECT_TRUE(monitor.make_membership().is_confirmed());
  advance_time(options.liveness_interval);
  EXPECT_TRUE(is_up(0));
}

TEST_F(ClusterMembershipTest, LargeClusterGetsRetryJitterAndALongerTimeout) {
  EXPECT_EQ(get_view().retry_jitter_ms(), 0);
  register_nodes(600);
  EXPECT_EQ(get_view().retry_jitter_ms(), 1000);
  advance_time(options.node_timeout + 3s, {0});
  EXPECT_TRUE(is_up(0));
  advance_time(options.liveness_interval, {0});
  EXPECT_FALSE(is_up(0));
}

TEST_F(ClusterMembershipTest, NewLeaderMarksNoNodeDownWhileOthersConnect) {
  std::set<uint32_t> silent_nodes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
  for (uint32_t index = 9; index > 0; --index) {
    silent_nodes.erase(index);
    advance_time(1s, silent_nodes);
    EXPECT_TRUE(is_up(0));
  }
  advance_time(options.liveness_interval, silent_nodes);
  EXPECT_FALSE(is_up(0));
}

TEST_F(ClusterMembershipTest, ConnectingNodesDoNotDelayTheTimeoutOfAConnectedNode) {
  std::set<uint32_t> silent_nodes{1, 2, 3, 4};
  advance_time(options.liveness_interval, silent_nodes);
  silent_nodes.insert(0);
  for (uint32_t index = 1; index <= 3; ++index) {
    silent_nodes.erase(index);
    advance_time(1s, silent_nodes);
  }
  EXPECT_FALSE(is_up(0));
  EXPECT_TRUE(is_up(4));
}

TEST_F(ClusterMembershipTest, GatewayMembershipIgnoresUnconfirmedStorageNodes) {
  proto::GetMembershipRequest request;
  request.set_is_limited_to_gateways(true);
  EXPECT_FALSE(monitor.make_membership().is_confirmed());
  EXPECT_TRUE(monitor.make_membership(request).is_confirmed());
  EXPECT_EQ(monitor.make_membership(request).storage_nodes_size(), 0);
}

TEST_F(ClusterMembershipTest, NewLeaderStartsFromPreviousView) {
  advance_time(4s, {0});
  monitor.record_storage_heartbeat(make_heartbeat(get_node_id(1), 500'000));
  const proto::ClusterView previous_view = get_view();
  monitor = MembershipMonitor(options, 2);
  for (const proto::StorageNodeInfo& info : previous_view.storage_nodes()) {
    monitor.inherit_storage_node(info);
  }
  monitor.synchronize_registry(registry);
  const proto::ClusterView view = get_view(previous_view.version());
  EXPECT_FALSE(view.is_delta());
  EXPECT_FALSE(view.storage_nodes(0).is_up());
  EXPECT_TRUE(view.storage_nodes(1).is_up());
  EXPECT_EQ(view.storage_nodes(1).space().used_bytes(), 500'000);
}

TEST_F(ClusterMembershipTest, DeltaHasOnlySignificantChanges) {
  const proto::ViewVersion version = get_view().version();
  monitor.record_storage_heartbeat(make_heartbeat(get_node_id(2), 100));
  monitor.record_storage_heartbeat(make_heartbeat(get_node_id(3), 100'000));
  const proto::ClusterView delta = get_view(version);
  EXPECT_TRUE(delta.is_delta());
  ASSERT_EQ(delta.storage_nodes_size(), 1);
  EXPECT_EQ(delta.storage_nodes(0).name(), "storage-3");
  EXPECT_EQ(monitor.make_membership().storage_nodes(2).info().space().used_bytes(), 100);
}

TEST_F(ClusterMembershipTest, PublishesSmallChangesOfNearlyFullNode) {
  monitor.record_storage_heartbeat(make_heartbeat(get_node_id(0), 1'000'000));
  monitor.record_storage_heartbeat(make_heartbeat(get_node_id(0), 999'990));
  EXPECT_EQ(get_view().storage_nodes(0).space().user_available_bytes(), 10);
}

TEST_F(ClusterMembershipTest, SpaceUpdatesAreLimitedAndReachEveryNode) {
  constexpr uint32_t kLargeNodeCount = 8 * kSpaceUpdatesPerSecond;
  register_nodes(kLargeNodeCount);
  std::set<uint32_t> updated_nodes;
  for (uint64_t second = 1; second <= 9; ++second) {
    const proto::ViewVersion version = get_view().version();
    for (uint32_t index = 0; index < kLargeNodeCount; ++index) {
      monitor.record_storage_heartbeat(make_heartbeat(get_node_id(index), second * 50'000));
    }
    for (Duration elapsed{}; elapsed < 1s; elapsed += options.liveness_interval) {
      monitor.advance_time();
    }
    const proto::ClusterView delta = get_view(version);
    EXPECT_LE(delta.storage_nodes_size(), 2 * kSpaceUpdatesPerSecond);
    for (const proto::StorageNodeInfo& info : delta.storage_nodes()) {
      updated_nodes.insert(info.id());
    }
  }
  EXPECT_EQ(updated_nodes.size(), kLargeNodeCount);
}

TEST_F(ClusterMembershipTest, VersionShowsAChangeOfTheReplicatedState) {
  const proto::ViewVersion version = get_view().version();
  advance_time(4s, {0});
  EXPECT_TRUE(monitor.is_synchronized_in(version));
  monitor.synchronize_registry(registry);
  EXPECT_FALSE(monitor.is_synchronized_in(version));
  EXPECT_FALSE(monitor.is_synchronized_in({}));
}

TEST_F(ClusterMembershipTest, DelayedHeartbeatDoesNotReconcileARestartedNode) {
  const auto counts_as_up = [&] {
    return monitor.make_membership().storage_nodes(0).info().is_up();
  };
  EXPECT_FALSE(counts_as_up());  // A new leader only presumes that it is up.
  const proto::StorageHeartbeatRequest delayed = make_heartbeat(get_node_id(0), 0);
  ASSERT_TRUE(monitor.record_storage_heartbeat(delayed));
  EXPECT_TRUE(counts_as_up());
  proto::StorageHeartbeatRequest restart = delayed;
  restart.set_incarnation(7);
  restart.set_is_reconciled(false);
  monitor.record_registration(restart);
  EXPECT_FALSE(monitor.record_storage_heartbeat(delayed));
  EXPECT_FALSE(counts_as_up());
  EXPECT_TRUE(is_up(0));
}

TEST_F(ClusterMembershipTest, NodesOfOneMachineShareAHostAcrossALeaderChange) {
  const auto shares_host = [&](int left, int right) {
    const proto::ClusterView view = get_view();
    return get_host_domain(get_node_id(left), view.storage_nodes(left)) ==
           get_host_domain(get_node_id(right), view.storage_nodes(right));
  };
  // Node 1 also has the address of node 0. All have address 99, which none advertises.
  const auto send_heartbeat = [&](uint32_t index) {
    proto::StorageHeartbeatRequest request = make_heartbeat(get_node_id(index), 0);
    for (const uint64_t key : {index, index == 1 ? 0 : index, 99U}) {
      request.add_machine_keys(key);
    }
    ASSERT_TRUE(monitor.record_storage_heartbeat(request));
    monitor.advance_time();
  };
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    send_heartbeat(index);
  }
  const proto::ClusterView previous = get_view();
  monitor = MembershipMonitor(options, 2);
  for (const proto::StorageNodeInfo& info : previous.storage_nodes()) {
    monitor.inherit_storage_node(info);
  }
  monitor.synchronize_registry(registry);
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    send_heartbeat(index);
    EXPECT_TRUE(shares_host(0, 1));
    EXPECT_FALSE(shares_host(1, 2));
  }
}

TEST_F(ClusterMembershipTest, DampsThirdOutage) {
  for (int outage = 1; outage <= 3; ++outage) {
    advance_time(4s, {0});
    advance_time(1s);
    EXPECT_EQ(is_up(0), outage < 3);
  }
  EXPECT_TRUE(monitor.make_membership().storage_nodes(0).is_flapping());
  advance_time(options.flap_delay_step);
  EXPECT_TRUE(is_up(0));

  advance_time(options.flap_window);
  advance_time(4s, {0});
  advance_time(options.liveness_interval);
  EXPECT_TRUE(is_up(0));
}

TEST_F(ClusterMembershipTest, DampingNeverStallsWrites) {
  for (int outage = 1; outage <= 5; ++outage) {
    advance_time(4s, {0, 1});
    advance_time(options.liveness_interval);
    EXPECT_TRUE(is_up(0) && is_up(1));
  }
}

}  // namespace
}  // namespace caldera
