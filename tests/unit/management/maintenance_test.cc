#include "management/maintenance.h"

#include "management/drain.h"
#include "management/rebalance.h"
#include "management/status.h"
#include "protocol/cluster_methods.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

NodeSelection select_names(std::vector<std::string> names) { return {.names = std::move(names)}; }

class MaintenanceTest : public ClusterFixture {
 protected:
  void SetUp() override { start_cluster(12); }

  void crash_and_wait(const std::string& name) {
    get_process(name).crash();
    simulator.run_for(5s);
  }

  std::vector<std::string> list_stop_problems(std::vector<std::string> names) {
    return run(assess_stop, select_names(std::move(names))).value().problems;
  }

  NodeInfo get_first_node() { return run(list_nodes).value().front(); }

  const NodeSelection first = select_names({"storage-0"});
  const NodeSelection second = select_names({"storage-1"});
};

TEST_F(MaintenanceTest, StopNeedsElevenHostsAndAQuorum) {
  EXPECT_THAT(list_stop_problems({"storage-0", "metadata-0", "metadata-1", "gateway-0"}),
              IsEmpty());
  crash_and_wait("storage-1");
  crash_and_wait("metadata-2");
  EXPECT_THAT(list_stop_problems({"storage-0"}), ElementsAre(HasSubstr("10 storage hosts")));
  EXPECT_THAT(list_stop_problems({"metadata-0", "metadata-1"}), ElementsAre(HasSubstr("2 of 5")));
  EXPECT_THAT(list_stop_problems({"storage-1", "metadata-2", "metadata-0"}), IsEmpty());
}

TEST_F(MaintenanceTest, NodeInMaintenanceCountsAsStoppedUntilItExpires) {
  ASSERT_THAT(run(start_maintenance, first, 1min), is_success());
  find_leader(ShardId()).crash();
  EXPECT_TRUE(get_first_node().maintenance_end_time);
  EXPECT_THAT(run(start_maintenance, second, 1min), is_error(ErrorCode::kConflict, "would stall"));
  simulator.run_for(61s);
  EXPECT_FALSE(get_first_node().maintenance_end_time);
  ASSERT_THAT(run(start_maintenance, second, 1min), is_success());
  ASSERT_THAT(run(end_maintenance, second), is_success());
  EXPECT_THAT(list_stop_problems({"storage-0"}), IsEmpty());
}

TEST_F(MaintenanceTest, StatusExplainsANodeThatIsDownForMaintenance) {
  ASSERT_THAT(run(start_maintenance, first, 1min), is_success());
  crash_and_wait("storage-0");
  EXPECT_THAT(run(get_status).problems, ElementsAre(HasSubstr("for maintenance: storage-0")));
}

TEST_F(MaintenanceTest, RejectsInvalidArguments) {
  EXPECT_THAT(run(start_maintenance, first, 0s),
              is_error(ErrorCode::kInvalidArgument, "0 seconds"));
  EXPECT_THAT(
      run(start_maintenance, select_names({"gateway-0"}), 1s),
      is_error(ErrorCode::kNotFound, "no storage or metadata node is called \"gateway-0\""));
  EXPECT_THAT(run(start_drain, {.rack = "absent"}), is_error(ErrorCode::kNotFound, "absent"));
  EXPECT_THAT(run(start_drain, {}), is_error(ErrorCode::kInvalidArgument, "a host or a rack"));
}

TEST_F(MaintenanceTest, NodeThatJustStoppedIsNotUp) {
  get_process("storage-0").crash();
  EXPECT_THAT(get_client_process().run(wait_until_up(make_context(2s), first)),
              is_error(ErrorCode::kUnavailable, "does not answer"));
  get_process("storage-0").restart();
  EXPECT_THAT(run(wait_until_up, first), is_success());
}

TEST_F(MaintenanceTest, ChecksDoNotTrustHeartbeatsFromBeforeARestart) {
  const auto restart_in_partition = [&] {
    simulator.get_links().heal();
    simulator.run_for(1min);
    simulator.get_links().partition(first.names, make_names("metadata-", kMetadataNodeCount));
    get_process("storage-0").crash();
    get_process("storage-0").restart();
  };
  restart_in_partition();
  EXPECT_THAT(get_client_process().run(wait_until_up(make_context(10s), first)),
              is_error(ErrorCode::kUnavailable, "not up: storage-0"));
  restart_in_partition();
  EXPECT_THAT(list_stop_problems(second.names), ElementsAre(HasSubstr("10 storage hosts")));
  restart_in_partition();
  EXPECT_THAT(run(start_drain, second), is_error(ErrorCode::kConflict, "10 hosts"));
}

TEST_F(MaintenanceTest, DrainMustNotStallWrites) {
  crash_and_wait("storage-1");
  EXPECT_THAT(run(start_drain, first), is_error(ErrorCode::kConflict, "10 hosts"));
  EXPECT_THAT(run(start_drain, second), is_success());
}

TEST_F(MaintenanceTest, StorageNodeIsRemovedOnlyWhenDrainedAndStopped) {
  EXPECT_THAT(run(wait_until_drained, first.names, nullptr),
              is_error(ErrorCode::kConflict, "storage-0"));
  EXPECT_THAT(run(remove_nodes, first), is_error(ErrorCode::kConflict, "drain it first"));
  ASSERT_THAT(run(start_drain, {.host = "storage-0"}), is_success());
  ASSERT_THAT(run(wait_until_drained, first.names, nullptr), is_success());
  EXPECT_THAT(run(cancel_drain, {.host = "storage-0"}),
              is_error(ErrorCode::kConflict, "already drained"));
  EXPECT_THAT(run(remove_nodes, first), is_error(ErrorCode::kConflict, "running"));
  crash_and_wait("storage-0");
  EXPECT_EQ(run(get_status).health, Health::kOk);
  ASSERT_THAT(run(remove_nodes, first), is_success());
  EXPECT_EQ(get_first_node().name, "storage-1");

  get_process("storage-0").restart();
  wait_until_nodes_up();
  EXPECT_EQ(run(get_status).usable_host_count, 12);
}

TEST_F(MaintenanceTest, RemovedGatewayNoLongerDegrades) {
  const NodeSelection gateway = select_names({"gateway-0"});
  EXPECT_THAT(run(remove_nodes, gateway), is_error(ErrorCode::kConflict, "running"));
  crash_and_wait("gateway-0");
  EXPECT_THAT(run(remove_nodes, gateway), is_success());
  EXPECT_EQ(run(get_status).health, Health::kOk);
}

TEST_F(MaintenanceTest, RemovalWaitsForTheNodeTimeoutOfALargeCluster) {
  proto::ServiceHeartbeatRequest request;
  request.set_role(proto::ServiceHeartbeatRequest::ROLE_WORKER);
  *request.mutable_version() = get_node_version();
  for (const std::string& name : make_names("worker-", 1100)) {
    request.set_name(name);
    request.set_rpc_address(name + ":7400");
    ASSERT_THAT(get_client_process().run(
                    get_client().get_cluster_group().call(methods::kServiceHeartbeat, request)),
                is_success());
  }
  get_process("gateway-0").crash();
  EXPECT_THAT(run(remove_nodes, select_names({"gateway-0"})), is_success());
}

TEST_F(MaintenanceTest, RebalanceOfABalancedClusterEndsByItself) {
  ASSERT_THAT(run(set_rebalance_running, true), is_success());
  EXPECT_EQ(run(wait_for_rebalance, nullptr).value().imbalance_bytes, 0);
}

Task<> delay_metadata_during_maintenance(Context context, SimulatedLinks* links) {
  std::vector<NodeInfo> nodes;
  while (std::ranges::none_of(
      nodes, [](const NodeInfo& node) { return node.maintenance_end_time.has_value(); })) {
    nodes = (co_await list_nodes(context)).value();
    co_await sleep_for(100ms);
  }
  for (const NodeInfo& node : nodes) {
    if (node.role == NodeRole::kMetadata) {
      links->set_host_delay(node.name, 1h);
    }
  }
}

Task<Result<std::vector<std::string>>> start_before_outage(Context context, SimulatedLinks* links) {
  TaskScope tasks;
  tasks.spawn(delay_metadata_during_maintenance(context, links));
  const NodeSelection selection =
      select_names({"storage-0", "storage-1", "storage-2", "storage-3"});
  co_return co_await start_maintenance(context, selection, 1h);
}

using MaintenanceConfirmationTest = ClusterFixture;

TEST_F(MaintenanceConfirmationTest, FailureNamesTheMaintenanceThatItCannotEnd) {
  start_cluster(16);
  EXPECT_THAT(run(start_before_outage, &simulator.get_links()),
              is_error(ErrorCode::kUnavailable, "maintenance end storage-0 storage-1 storage-2"));
}

}  // namespace
}  // namespace caldera::management
