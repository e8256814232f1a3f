// Clusters of over 100 nodes, whose control traffic has jitter, and which have hosts with 12 disks.
#include <gmock/gmock.h>

#include <ranges>

#include "base/counters.h"
#include "chunk/copysets.h"
#include "chunk/node_table.h"
#include "chunk/storage_link_monitor.h"
#include "cluster/fault_fixture.h"
#include "gateway/storage_access_probe.h"
#include "management/activity.h"
#include "management/check.h"
#include "management/drain.h"
#include "management/maintenance.h"
#include "protocol/cluster_methods.h"
#include "protocol/forwarding_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera {
namespace {

using management::Health;

Task<bool> measure_isolation(ClusterClient& client) {
  CALDERA_ASSERT(co_await client.refresh_view());
  const FailureDetector detector(client);
  StorageAccessProbe probe(client, detector);
  co_return co_await probe.measure_storage_isolation();
}

// Returns the copysets of a new writer, which are expected to equal the stored ones.
Task<std::vector<Copyset>> load_copysets(const ClusterClient& client) {
  ClusterClient writer(
      client.get_runtime(),
      {.metadata_addresses = client.get_configured_addresses(), .tracks_copysets = true});
  CALDERA_ASSERT(co_await writer.refresh_view());
  NodeTable table;
  table.update(writer, {});
  EXPECT_TRUE(encode_copysets(table.get_copysets()) == writer.get_copysets());
  co_return table.get_copysets();
}

class LargeClusterTest : public FaultFixture {
 protected:
  static constexpr uint32_t kHostCount = 30;
  static constexpr uint32_t kNodesPerHost = 12;
  static constexpr uint32_t kNodeCount = kHostCount * kNodesPerHost;

  nbd::Client& start_large_cluster() {
    return start_with_data({.storage_node_count = kNodeCount,
                            .rack_count = 15,
                            .storage_nodes_per_host = kNodesPerHost,
                            .gateway_count = 1,
                            .metadata = {.initial_shard_count = 4}});
  }

  std::vector<std::string> list_host_nodes(uint32_t host_index) {
    std::vector<std::string> names(kNodesPerHost);
    for (uint32_t index = 0; index < kNodesPerHost; ++index) {
      names[index] = fmt::format("storage-{}", host_index * kNodesPerHost + index);
    }
    return names;
  }

  // Returns how much a counter of all processes increases during `function`.
  static uint64_t measure_counter(const std::string& name, const auto& function) {
    const uint64_t initial_value = read_counters()[name];
    function();
    return read_counters()[name] - initial_value;
  }

  void wait_until_healthy() {
    for (int attempt = 0; attempt < 60 && get_status().health != Health::kOk; ++attempt) {
      run_for(1s);
    }
    ASSERT_THAT(get_status().problems, testing::IsEmpty());
  }
};

TEST_F(LargeClusterTest, ProbeOrderStartsWithARunningNodeOfEachHost) {
  HashMap<NodeId, StorageNode> nodes;
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    const uint32_t serial = 1 + index % kNodesPerHost;
    nodes[make_node_id(HostId(1 + index / kNodesPerHost), serial)].info.set_is_up(serial > 9);
  }

  const ProbeOrder order = make_probe_order(nodes, /*seed=*/7);

  ASSERT_EQ(order.host_count, kHostCount);
  EXPECT_EQ(std::set(order.nodes.begin(), order.nodes.end()).size(), kNodeCount);
  std::set<HostId> hosts;
  for (const NodeId node : order.nodes | std::views::take(kHostCount)) {
    EXPECT_TRUE(nodes.at(node).info.is_up());
    EXPECT_TRUE(hosts.insert(get_host_id(node)).second);
  }
}

TEST_F(LargeClusterTest, FirstLinkReportOfAGatewayHasAllNodesOfACutHost) {
  start_large_cluster();
  get_links().partition({"gateway-0"}, list_host_nodes(17));
  get_process(NodeRole::kGateway).restart();
  run_for(3s);

  ASSERT_TRUE(run(management::assess_stop(cluster->make_context(), {.names = {"storage-0"}})));

  const management::ClusterStatus status = get_status();
  const auto gateway = std::ranges::find(status.nodes, "gateway-0", &management::NodeInfo::name);
  EXPECT_EQ(gateway->unreachable_nodes.size(), kNodesPerHost);
}

TEST_F(LargeClusterTest, AccessProbePingsASampleAndDetectsIsolation) {
  start_large_cluster();
  ClusterClient& client = cluster->make_context().cluster;

  EXPECT_LT(measure_counter("rpc_connections_opened",
                            [&] { EXPECT_FALSE(run(measure_isolation(client))); }),
            2 * StorageAccessProbe::kMaxSampleCount);
  for (uint32_t host_index = 0; host_index < kHostCount; ++host_index) {
    get_links().partition({cluster->get_client().get_name()}, list_host_nodes(host_index));
  }
  EXPECT_TRUE(run(measure_isolation(client)));
}

TEST_F(LargeClusterTest, StorageNodesThatStartWithoutAQuorumSlowTheirRetries) {
  nbd::Client& client = start_large_cluster();
  get_process(NodeRole::kMetadata, 0).crash();
  get_process(NodeRole::kMetadata, 1).crash();
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.restart();
  }
  run_for(20s);

  // With a retry every 50 ms, each node caused over 200 messages in this time.
  EXPECT_LT(measure_counter("rpc_messages_sent", [&] { run_for(10s); }), 50 * kNodeCount);

  get_process(NodeRole::kMetadata, 0).restart();
  get_process(NodeRole::kMetadata, 1).restart();
  wait_until_healthy();
  EXPECT_EQ(read_block(client, 0), make_block('a'));
}

TEST_F(LargeClusterTest, ViewFromANewLeaderFollowsARackThatRestarts) {
  nbd::Client& client = start_large_cluster();
  const auto count_down_nodes = [&] {
    return std::ranges::count_if(cluster->make_context().cluster.get_storage_nodes(),
                                 [](const auto& entry) { return !entry.second.info.is_up(); });
  };
  auto rack = cluster->get_nodes(NodeRole::kStorage);
  std::erase_if(rack, [](const simulation::Node* node) { return node->rack != "rack-3"; });
  Process& leader = cluster->get_node(find_leader(0)).process;

  leader.crash();
  std::ranges::for_each(rack, [](simulation::Node* node) { node->process.crash(); });
  run_for(15s);
  EXPECT_EQ(cluster->make_context().cluster.get_storage_nodes().size(), kNodeCount);
  EXPECT_EQ(count_down_nodes(), rack.size());
  EXPECT_TRUE(write_block(client, 0, 'b'));

  leader.restart();
  std::ranges::for_each(rack, [](simulation::Node* node) { node->process.restart(); });
  wait_until_healthy();
  run_for(2s);
  EXPECT_EQ(count_down_nodes(), 0);
  EXPECT_EQ(read_block(client, 0), make_block('b'));
  EXPECT_THAT(run(management::check_cluster(cluster->make_context(), {})).value().problems,
              testing::IsEmpty());
}

TEST_F(LargeClusterTest, NodesThatANewLeaderHasNotHeardAreAnOutageOnlyAfterTheirTimeout) {
  start_large_cluster();
  Process& leader = cluster->get_node(find_leader(0)).process;
  const simulation::MessageInterceptor interceptor(
      *cluster, [](const simulation::InterceptedMessage& message) {
        if (message.method_id != methods::kStorageHeartbeat.id &&
            message.method_id != methods::kForwardRequest.id) {
          message.deliver();
        }
      });
  leader.crash();

  const management::ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::kDegraded) << fmt::to_string(fmt::join(status.problems, " "));
  EXPECT_THAT(status.warnings, testing::Contains(testing::HasSubstr("360 storage nodes have not")));
  EXPECT_EQ(status.tolerated_data_failure_count, 0);
  EXPECT_FALSE(std::ranges::find(status.nodes, "storage-359", &management::NodeInfo::name)->is_up);
  run_for(15s);
  EXPECT_EQ(get_status().health, Health::kUnavailable);
}

TEST_F(LargeClusterTest, TopMeasuresStorageNodesThroughTheReplicas) {
  nbd::Client& client = start_large_cluster();
  run_for(30s);
  const auto measure_activity = [&](uint32_t interval_seconds) {
    std::optional<Result<management::ActivityReport>> report;
    management::Context context = cluster->make_context();
    cluster->get_client().spawn(store_result(
        management::measure_activity(context, {.interval_seconds = interval_seconds}), report));
    while (!report) {
      EXPECT_TRUE(write_block(client, 0, 'b'));
      run_for(100ms);
    }
    // Simulated gateways and workers serve no counters.
    std::erase(report->value().unresponsive_nodes, "gateway-0");
    std::erase(report->value().unresponsive_nodes, "worker-0");
    return report->value();
  };

  management::ActivityReport report;
  EXPECT_LT(measure_counter("rpc_connections_opened", [&] { report = measure_activity(2); }),
            kNodeCount / 4);
  EXPECT_THAT(report.unresponsive_nodes, testing::IsEmpty());
  EXPECT_GT(report.stages.at({NodeRole::kStorage, "storage_append"}).per_second, 0);
  EXPECT_THAT(measure_activity(management::kMaxActivitySeconds).unresponsive_nodes,
              testing::IsEmpty());

  // The nodes of a replica that does not answer are measured directly.
  const std::string follower = find_leader(0) == "metadata-2" ? "metadata-1" : "metadata-2";
  cluster->get_node(follower).process.crash();
  cluster->get_node("storage-7").process.crash();
  EXPECT_THAT(measure_activity(2).unresponsive_nodes, testing::ElementsAre(follower, "storage-7"));
}

TEST_F(LargeClusterTest, StoredCopysetsSurviveRestartsAndLoseOnlyADrainedNode) {
  nbd::Client& client = start_large_cluster();
  run_for(20s);
  const std::vector<Copyset> initial = run(load_copysets(cluster->make_context().cluster));
  ASSERT_EQ(initial.size(), kNodeCount * kCopysetsPerNode / kCopysetSize);

  ASSERT_TRUE(run(management::start_drain(cluster->make_context(), {.names = {"storage-5"}})));
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.restart();
  }
  run_for(40s);

  const std::vector<Copyset> adapted = run(load_copysets(cluster->make_context().cluster));
  ASSERT_EQ(adapted.size(), initial.size());
  NodeId drained_node;
  std::vector<CopysetMember> members;
  std::map<std::string, uint32_t> rack_indexes;
  for (const auto& [id, node] : cluster->make_context().cluster.get_storage_nodes()) {
    if (const proto::StorageNodeInfo& info = node.info; info.name() != "storage-5") {
      const uint32_t rack = rack_indexes.emplace(info.rack(), rack_indexes.size()).first->second;
      members.push_back({{id, rack, get_host_domain(id, info)}, info.space().capacity_bytes()});
    } else {
      drained_node = id;
    }
  }
  std::vector<NodeId> replaced_nodes;
  for (size_t index = 0; index < initial.size(); ++index) {
    EXPECT_EQ(adapted[index].size(), initial[index].size());
    std::ranges::copy_if(initial[index], std::back_inserter(replaced_nodes), [&](NodeId node) {
      return std::ranges::count(adapted[index], node) == 0;
    });
  }
  EXPECT_EQ(std::ranges::count(replaced_nodes, drained_node), kCopysetsPerNode);
  // Some identifiers, which follow the order of the registrations, need one balancing replacement.
  EXPECT_LE(replaced_nodes.size(), kCopysetsPerNode + 1);
  EXPECT_TRUE(adapted == adapt_copysets(initial, members));
  EXPECT_TRUE(write_block(client, 0, 'b'));
}

}  // namespace
}  // namespace caldera
