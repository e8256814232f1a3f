#include <gmock/gmock.h>

#include "cluster/fault_fixture.h"
#include "management/check.h"
#include "management/drain.h"
#include "management/maintenance.h"

namespace caldera {
namespace {

using management::Health;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class NodeHealthTest : public FaultFixture {
 protected:
  void write_each_second(nbd::Client& client, int second_count) {
    for (int index = 0; index < second_count; ++index) {
      ASSERT_TRUE(write_block(client, 0, 'a'));
      run_for(1s);
    }
  }

  bool is_safe_to_stop(std::vector<std::string> names) {
    return run(management::assess_stop(cluster->make_context(), {.names = std::move(names)}))
        .value()
        .is_safe();
  }
};

TEST_F(NodeHealthTest, StatusReportsAHungStorageDisk) {
  nbd::Client& client = start_with_data({});
  set_disk_latency(find_node_with_data().get_name(), 24h);
  write_each_second(client, 120);

  EXPECT_NE(get_status().health, Health::kOk);
  EXPECT_EQ(get_counter("log.storage_node_is_down"), 1);
  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

TEST_F(NodeHealthTest, ReturnOfFourNodesIsNoLoss) {
  start_with_data({.storage_node_count = kFragmentCount});
  for (int round = 0; round < 3; ++round) {
    for (size_t index = 0; index < 4; ++index) {
      get_process(NodeRole::kStorage, index).pause();
    }
    run_for(6s + round * 300ms);
    for (size_t index = 0; index < 4; ++index) {
      get_process(NodeRole::kStorage, index).resume();
    }
    for (int sample = 0; sample < 100; ++sample) {
      run_for(50ms);
      ASSERT_THAT(get_status().problems, Not(Contains(HasSubstr("Data may be lost"))));
    }
  }
}

TEST_F(NodeHealthTest, StatusReportsAHungDiskOfAShardLeader) {
  nbd::Client& client = start_with_data({.metadata_node_count = 7});
  run_for(1min);
  set_disk_latency(find_leader(1), 24h);
  write_each_second(client, 60);

  EXPECT_NE(get_status().health, Health::kOk);
}

TEST_F(NodeHealthTest, StatusNamesAFollowerThatIsCutFromTheStorageNodes) {
  start_with_data({.metadata_node_count = 7});
  run_for(1min);
  ASSERT_EQ(get_status().health, Health::kOk);
  const std::string follower = get_process(NodeRole::kMetadata, 6).get_name();
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    get_links().partition({follower}, {node->get_name()});
  }
  for (const Duration delay : {1s, 60s}) {
    run_for(delay);
    const management::ClusterStatus status = get_status();
    EXPECT_EQ(status.health, Health::kDegraded);
    EXPECT_THAT(status.problems,
                ElementsAre(HasSubstr("cannot reach the storage nodes: " + follower + ".")));
    EXPECT_EQ(status.tolerated_metadata_failure_count, 3);
  }
  get_links().heal();
  run_for(5s);
  EXPECT_EQ(get_status().health, Health::kOk);
}

TEST_F(NodeHealthTest, StatusAcceptsAFollowerWithSlowLinksToTheStorageNodes) {
  start_with_data({.metadata_node_count = 7});
  run_for(1min);
  const std::string follower = get_process(NodeRole::kMetadata, 6).get_name();
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    get_links().set_link_delay(follower, node->get_name(), 600ms);
  }
  EXPECT_THAT(get_status().problems, testing::IsEmpty());
}

TEST_F(NodeHealthTest, NodeInARestartLoopIsRepaired) {
  start_with_data({});
  Process& process = find_node_with_data().process;
  for (int restart_count = 0; restart_count < 60; ++restart_count) {
    process.crash();
    run_for(2s);
    process.restart();
    run_for(60ms);
  }
  process.crash();

  const auto report = run(management::check_cluster(cluster->make_context(), {})).value();
  EXPECT_EQ(report.missing_fragment_count, 0);
}

TEST_F(NodeHealthTest, RepairAvoidsADiskThatFailsEveryRead) {
  start_with_data({});
  run_for(10s);
  find_node_with_data().disk->set_reads_failing(true);
  const auto count_corrupt_fragments = [&] {
    return run(management::check_cluster(cluster->make_context(), {.is_deep = true}))
        .value()
        .corrupt_fragment_count;
  };
  ASSERT_GT(count_corrupt_fragments(), 0);
  run_for(1min);

  EXPECT_EQ(count_corrupt_fragments(), 0);
}

TEST_F(NodeHealthTest, SlowDiskAndSlowLinkAreNotFailures) {
  nbd::Client& client = start_with_data({.storage_node_count = 11});
  set_disk_latency("storage-0", 4s);
  get_links().set_host_delay("storage-1", 500ms);
  write_each_second(client, 30);

  EXPECT_EQ(get_counter("log.storage_node_is_down"), 0);
}

TEST_F(NodeHealthTest, StorageNodeThatNoGatewayReachesPreventsAStopAndADrain) {
  start_with_data({.storage_node_count = 12});
  get_links().partition({"gateway-0", "gateway-1"}, {"storage-0"});
  run_for(30s);

  const management::ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::kDegraded);
  EXPECT_THAT(status.problems, ElementsAre(HasSubstr("answer gateway-0, gateway-1: storage-0.")));
  EXPECT_EQ(status.tolerated_write_failure_count, 0);
  EXPECT_EQ(status.tolerated_data_failure_count, 2);
  EXPECT_FALSE(is_safe_to_stop({"storage-1"}));
  EXPECT_TRUE(is_safe_to_stop({"storage-0"}));
  EXPECT_TRUE(
      has_error(run(management::start_drain(cluster->make_context(), {.names = {"storage-1"}})),
                ErrorCode::kConflict));

  cluster->get_node(find_leader(0)).process.crash();
  run_for(2s);
  EXPECT_FALSE(is_safe_to_stop({"storage-1"}));
  get_links().heal();
  run_for(10s);
  EXPECT_TRUE(is_safe_to_stop({"storage-1"}));
}

TEST_F(NodeHealthTest, RestartOfAGatewayDoesNotHideItsCutLink) {
  start_with_data({.storage_node_count = 12});
  get_links().partition({"gateway-0"}, {"storage-0"});
  run_for(30s);
  const auto restart_gateway = [&] {
    get_process(NodeRole::kGateway, 0).crash();
    get_process(NodeRole::kGateway, 0).restart();
    run_for(500ms);
  };

  restart_gateway();
  management::Context context = cluster->make_context();
  context.deadline = cluster->get_client().get_clock().get_time() + 5s;
  EXPECT_THAT(run(management::assess_stop(context, {.names = {"storage-1"}})).value().problems,
              ElementsAre(HasSubstr("not yet tested their links to the storage nodes: gateway-0")));
  EXPECT_FALSE(is_safe_to_stop({"storage-1"}));
  restart_gateway();
  EXPECT_TRUE(is_safe_to_stop({"storage-0"}));
  restart_gateway();
  EXPECT_TRUE(
      has_error(run(management::start_drain(cluster->make_context(), {.names = {"storage-1"}})),
                ErrorCode::kConflict));
}

TEST_F(NodeHealthTest, StatusNamesTheCutLinkOfAWorker) {
  start_with_data({.storage_node_count = 12});
  get_links().partition({"worker-0"}, {"storage-0"});
  run_for(30s);

  const management::ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::kDegraded);
  EXPECT_THAT(status.problems, ElementsAre(HasSubstr("answer worker-0: storage-0.")));
  EXPECT_EQ(status.tolerated_write_failure_count, 1);
  get_links().heal();
  run_for(10s);
  EXPECT_EQ(get_status().health, Health::kOk);
}

TEST_F(NodeHealthTest, StopThatStallsTheReadsOfOneGatewayIsUnsafe) {
  start_with_data({.storage_node_count = 15});
  run_for(1min);
  std::vector<simulation::Node*> nodes = cluster->get_nodes(NodeRole::kStorage);
  std::ranges::sort(nodes, std::greater(),
                    [](auto* node) { return node->disk->get_counters().written_bytes; });
  const std::vector<std::string> names{nodes[1]->get_name(), nodes[2]->get_name(),
                                       nodes[3]->get_name()};
  ASSERT_TRUE(is_safe_to_stop(names));
  get_links().partition({"gateway-0"}, {nodes[0]->get_name()});
  run_for(30s);

  EXPECT_FALSE(is_safe_to_stop(names));
  EXPECT_TRUE(is_safe_to_stop({names[0], names[1]}));
}

TEST_F(NodeHealthTest, GatewayWithoutStorageLinksMarksNoNodeDown) {
  start_with_data({});
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    get_links().partition({"gateway-1"}, {node->get_name()});
  }
  run_for(1min);

  const management::ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::kDegraded);
  EXPECT_THAT(status.problems, ElementsAre(HasSubstr("gateway-1, whose writes stall")));
  EXPECT_EQ(get_counter("log.storage_node_is_down"), 0);
  EXPECT_TRUE(is_safe_to_stop({"gateway-1", "storage-0"}));
}

TEST_F(NodeHealthTest, SlowOrRestartedStorageNodeIsNotUnreachable) {
  nbd::Client& client = start_with_data({.storage_node_count = 11});
  set_disk_latency("storage-0", 4s);
  get_links().set_host_delay("storage-1", 500ms);
  for (const Duration downtime : {1s, 20s}) {
    get_process(NodeRole::kStorage, 2).crash();
    run_for(downtime);
    get_process(NodeRole::kStorage, 2).restart();
    write_each_second(client, 10);
  }

  EXPECT_EQ(get_counter("log.storage_node_is_unreachable"), 0);
}

}  // namespace
}  // namespace caldera
