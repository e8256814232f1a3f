#include "management/status.h"

#include "management/activity.h"
#include "management/health.h"
#include "management/recovery/quorum_diagnosis.h"
#include "management/volumes.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::Contains;
using testing::HasSubstr;

class StatusTest : public ClusterFixture {
 protected:
  void SetUp() override { start_cluster(12); }

  void crash_and_wait(const std::string& name) {
    get_process(name).crash();
    simulator.run_for(5s);
  }

  // Delays only the responses to the client, so the cluster stays healthy.
  void delay_responses(const std::vector<std::string>& names, Duration delay) {
    for (const std::string& name : names) {
      simulator.get_links().set_link_delay(name, "client", delay);
    }
  }

  Context make_query_context(Duration query_timeout) {
    Context context = make_context();
    context.query_timeout = query_timeout;
    return context;
  }
};

TEST_F(StatusTest, ReportsHealthyCluster) {
  const ClusterStatus status = run(get_status);
  EXPECT_EQ(status.health, Health::kOk);
  EXPECT_THAT(status.problems, testing::IsEmpty());
  EXPECT_GT(status.raw_capacity_bytes, 12 * 200 * kMiB);
  EXPECT_EQ(status.tolerated_data_failure_count, 3);
  EXPECT_EQ(status.tolerated_write_failure_count, 1);
  EXPECT_EQ(status.tolerated_metadata_failure_count, 2);
  EXPECT_EQ(status.nodes.size(), 12 + kMetadataNodeCount + kGatewayCount);
}

TEST_F(StatusTest, DeadNodeOfAnyRoleDegrades) {
  for (const std::string name : {"storage-3", "metadata-2", "gateway-1"}) {
    crash_and_wait(name);
    const ClusterStatus status = run(get_status);
    EXPECT_EQ(status.health, Health::kDegraded);
    EXPECT_THAT(status.problems, testing::ElementsAre(HasSubstr(name)));
    get_process(name).restart();
    wait_until_nodes_up();
    EXPECT_EQ(run(get_status).health, Health::kOk);
  }
}

TEST(HealthTest, NamesFailedRackAndRisks) {
  ClusterReports reports;
  for (uint32_t index = 0; index < 13; ++index) {
    proto::StorageNodeInfo& node = *reports.membership.add_storage_nodes()->mutable_info();
    node.set_id((index + 1) << 14);
    node.set_name(fmt::format("storage-{}", index));
    node.set_rack(fmt::format("rack-{}", index / 2));
    node.set_state(proto::NODE_STATE_ACTIVE);
    node.set_is_up(index >= 2);
    node.mutable_space()->set_capacity_bytes(100 * kGiB);
    node.mutable_space()->set_used_bytes(85 * kGiB);
    node.mutable_space()->set_user_available_bytes(15 * kGiB);
  }
  const ClusterStatus status = assess_health(reports);
  EXPECT_THAT(status.problems, testing::ElementsAre(HasSubstr("racks are down: rack-0."),
                                                    HasSubstr("storage-0, storage-1. Start")));
  for (const char* text :
       {"122880 MiB (15%) can still be written", "one more storage host", "No worker"}) {
    EXPECT_THAT(status.warnings, Contains(HasSubstr(text)));
  }
}

TEST_F(StatusTest, TenUsableHostsAreUnavailable) {
  get_process("storage-0").crash();
  crash_and_wait("storage-1");
  const ClusterStatus status = run(get_status);
  EXPECT_EQ(status.health, Health::kUnavailable);
  EXPECT_THAT(status.problems, Contains(HasSubstr("10 storage hosts")));
  EXPECT_THAT(get_client_process().run(wait_until_ready(make_context(5s), {"storage-1"})),
              is_error(ErrorCode::kUnavailable, "storage-1"));
}

TEST_F(StatusTest, AnswersWithoutQuorum) {
  for (const std::string& name : make_names("metadata-", 3)) {
    get_process(name).pause();
  }
  const Instant start_time = simulator.get_time();
  EXPECT_EQ(run(get_status).health, Health::kUnavailable);
  EXPECT_LT(simulator.get_time() - start_time, kDefaultQueryTimeout + 1s);
  EXPECT_THAT(get_client_process().run(create_volumes(make_context(2s), {"a"}, kGiB)),
              is_error(ErrorCode::kUnavailable, "leader"));
}

TEST_F(StatusTest, SlowLeadersAreHealthy) {
  delay_responses(make_names("metadata-", kMetadataNodeCount), 1200ms);
  const ClusterStatus status = run(get_status);
  EXPECT_EQ(status.health, Health::kOk);
  EXPECT_EQ(status.shard_count, kShardCount);
}

TEST_F(StatusTest, LongerQueryTimeoutOutlastsStalledNetwork) {
  delay_responses(make_names("metadata-", kMetadataNodeCount), 1min);
  EXPECT_THAT(run(get_status).problems, testing::ElementsAre(HasSubstr("longer --timeout")));
  std::optional<ClusterStatus> status;
  TaskScope scope;
  get_client_process().execute(
      [&] { scope.spawn(store_result(get_status(make_query_context(30s)), status)); });
  simulator.run_for(2 * kDefaultQueryTimeout);
  delay_responses(make_names("metadata-", kMetadataNodeCount), 0s);
  simulator.run_for(2 * kDefaultQueryTimeout);
  EXPECT_EQ(status.value_or(ClusterStatus()).health, Health::kOk);
}

TEST_F(StatusTest, PausedMinorityDelaysStatusByLessThanQueryTimeout) {
  for (const std::string& name : make_names("metadata-", 2)) {
    get_process(name).pause();
  }
  simulator.run_for(10s);
  const Instant start_time = simulator.get_time();
  EXPECT_EQ(run(get_status).health, Health::kDegraded);
  EXPECT_LT(simulator.get_time() - start_time, kDefaultQueryTimeout);
}

TEST_F(StatusTest, ActivityIncludesSlowNodesButNotDeadOnes) {
  crash_and_wait("storage-0");
  ASSERT_THAT(run(measure_activity, {}), is_success());  // Opens the connections.
  delay_responses({"storage-1"}, 1200ms);
  const auto names = run(measure_activity, {}).value().unresponsive_nodes;
  EXPECT_THAT(names, testing::AllOf(Contains("storage-0"), testing::Not(Contains("storage-1"))));
}

TEST_F(StatusTest, ActivityStopsWaitingForNodeThatIsDeclaredDown) {
  for (const std::string name : {"storage-0", "gateway-0", "gateway-1"}) {
    get_process(name).pause();
  }
  const Instant start_time = simulator.get_time();
  const auto report = get_client_process().run(measure_activity(make_query_context(1h), {}));
  EXPECT_THAT(report.value().unresponsive_nodes, Contains("storage-0"));
  EXPECT_LT(simulator.get_time() - start_time, 10s);
}

TEST_F(StatusTest, NewLeaderKeepsLivenessAndSpace) {
  crash_and_wait("storage-0");
  const uint64_t capacity_bytes = run(get_status).raw_capacity_bytes;
  find_leader(ShardId()).lose_power();
  for (int poll = 0; poll < 60; ++poll) {
    ASSERT_THAT(get_client_process().run(get_client().refresh_view()), is_success());
    for (const auto& [id, node] : get_client().get_storage_nodes()) {
      ASSERT_EQ(node.info.is_up(), node.info.name() != "storage-0") << node.info.name();
    }
    simulator.run_for(100ms);
  }
  const ClusterStatus status = run(get_status);
  EXPECT_EQ(status.raw_capacity_bytes, capacity_bytes);
  EXPECT_EQ(status.tolerated_metadata_failure_count, 1);
}

TEST_F(StatusTest, SurvivesPowerLossOfAllMetadataNodes) {
  ASSERT_THAT(run(create_volumes, make_names("v", 6000), kGiB), is_success());
  for (const std::string& name : make_names("metadata-", kMetadataNodeCount)) {
    get_process(name).lose_power();
  }
  get_disk("metadata-4").erase();
  for (const std::string& name : make_names("metadata-", kMetadataNodeCount)) {
    get_process(name).restart();
  }
  EXPECT_EQ(run(get_status).health, Health::kUnavailable);
  ASSERT_THAT(run(declare_replicas_lost, {format_address(get_metadata_addresses()[4])}),
              is_success());
  wait_until_nodes_up();
  const ClusterStatus status = run(get_status);
  EXPECT_EQ(status.health, Health::kOk);
  EXPECT_EQ(status.volume_count, 6000);
  EXPECT_EQ(run(list_volumes).value().size(), 6000);
}

TEST_F(StatusTest, ReplacedDiskKeepsItsIdentity) {
  const auto get_node_id = [&] { return run(list_nodes).value().front().id; };
  const auto swap_disk = [&](SimulatedDisk::Image image) {
    get_process("storage-0").crash();
    get_disk("storage-0").restore_image(std::move(image));
    get_process("storage-0").restart();
    simulator.run_for(5s);
  };
  const NodeId first_id = get_node_id();
  const SimulatedDisk::Image first_disk = get_disk("storage-0").save_image();
  swap_disk({.size = first_disk.size});
  const NodeId second_id = get_node_id();
  EXPECT_GT(second_id, first_id);
  swap_disk(first_disk);
  EXPECT_EQ(get_node_id(), first_id);
  EXPECT_EQ(run(get_status).health, Health::kOk);
}

}  // namespace
}  // namespace caldera::management
