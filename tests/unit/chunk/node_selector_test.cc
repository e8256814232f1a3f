#include <gtest/gtest.h>

#include <map>
#include <set>

#include "support/fake_cluster.h"

namespace caldera {
namespace {

Result<Placement> choose_placement(FakeCluster& cluster, std::span<const NodeId> excluded = {}) {
  return cluster.client.execute(
      [&] { return cluster.io.nodes.choose_placement(proto::SPACE_CLASS_USER, excluded); });
}

void record_failure(FakeCluster& cluster, NodeId node) {
  cluster.client.execute([&] { cluster.io.nodes.record_failure(node); });
}

void record_space(FakeCluster& cluster, NodeId node, uint64_t used_bytes) {
  const uint64_t capacity_bytes = cluster.get_node(node).capacity_bytes;
  proto::NodeSpace response;
  response.set_capacity_bytes(capacity_bytes);
  response.set_used_bytes(used_bytes);
  response.set_user_available_bytes(capacity_bytes - used_bytes);
  cluster.client.execute([&] { cluster.io.nodes.record_write(node, response); });
}

// Returns the number of fragments in each rack, descending.
std::vector<size_t> count_by_rack(FakeCluster& cluster, const Placement& placement) {
  std::map<std::string, size_t> racks;
  for (const NodeId node : placement) {
    ++racks[cluster.get_node_info(node).rack()];
  }
  std::vector<size_t> counts;
  counts.reserve(racks.size());
  for (const auto& [rack, count] : racks) {
    counts.push_back(count);
  }
  std::ranges::sort(counts, std::greater());
  return counts;
}

// Places 4 MiB fragments until kNoSpace, and returns the used fraction of the raw capacity.
double fill_cluster(FakeCluster& cluster) {
  cluster.refresh_view();
  std::map<NodeId, uint64_t> used_bytes;
  Result<Placement> placement;
  while ((placement = choose_placement(cluster))) {
    for (const NodeId node : *placement) {
      record_space(cluster, node, used_bytes[node] += 4 * kMiB);
    }
  }
  EXPECT_TRUE(has_error(placement, ErrorCode::kNoSpace));
  return 1 -
         cluster.client.execute([&] { return cluster.io.nodes.get_space().get_free_fraction(); });
}

bool contains_node(const Placement& placement, NodeId node) {
  return std::ranges::find(placement, node) != placement.end();
}

TEST(NodeSelectorTest, SpreadsOverEveryRackWithinTheLimit) {
  for (const uint32_t node_count : {12, 14, 60}) {
    for (const uint32_t rack_count : {1, 3, 4, 5, 12}) {
      FakeCluster cluster({.node_count = node_count, .rack_count = rack_count});
      for (int iteration = 0; iteration < 50; ++iteration) {
        const Placement placement = choose_placement(cluster).value();
        ASSERT_TRUE(has_distinct_hosts(placement));
        const std::vector<size_t> counts = count_by_rack(cluster, placement);
        ASSERT_EQ(counts.size(), std::min(rack_count, kFragmentCount));
        ASSERT_LE(counts.front(), rack_count >= 4 ? 3 : divide_round_up(11, rack_count));
      }
    }
  }
}

TEST(NodeSelectorTest, RackLimitYieldsWhenARackIsDown) {
  FakeCluster cluster({.node_count = 16, .rack_count = 4});
  for (size_t index = 0; index < 16; index += 4) {
    cluster.get_node_info(cluster.nodes[index].id).set_is_up(false);
  }
  cluster.refresh_view();
  EXPECT_EQ(count_by_rack(cluster, choose_placement(cluster).value()),
            (std::vector<size_t>{4, 4, 3}));
}

class ProvisionalNodesTest : public testing::Test {
 protected:
  ProvisionalNodesTest() {
    for (size_t index = 0; index < 6; ++index) {
      cluster.get_node_info(cluster.nodes[index].id).set_is_provisional(true);
    }
    cluster.refresh_view();
  }

  size_t count_provisional(const Placement& placement) {
    return std::ranges::count_if(
        placement, [&](NodeId node) { return cluster.get_node_info(node).is_provisional(); });
  }

  FakeCluster cluster{{.node_count = 14, .rack_count = 14}};
  const NodeId late_node = cluster.nodes.back().id;
};

TEST_F(ProvisionalNodesTest, LateNodeIsNoReasonForAFourth) {
  const Placement placement = choose_placement(cluster).value();
  EXPECT_TRUE(has_error(choose_placement(cluster, {&late_node, 1}), ErrorCode::kUnavailable));
  const auto index =
      static_cast<uint32_t>(std::ranges::find(placement, late_node) - placement.begin());
  EXPECT_TRUE(has_error(cluster.client.execute([&] {
    return cluster.io.nodes.choose_replacement(placement, index, proto::SPACE_CLASS_USER);
  }),
                        ErrorCode::kUnavailable));
  record_failure(cluster, late_node);
  EXPECT_EQ(count_provisional(choose_placement(cluster).value()), 3);
}

TEST_F(ProvisionalNodesTest, NodeThatIsDownIsAReasonForAFourth) {
  cluster.get_node_info(late_node).set_is_up(false);
  cluster.refresh_view();
  EXPECT_EQ(count_provisional(choose_placement(cluster, {&late_node, 1}).value()), 4);
}

TEST(NodeSelectorTest, AvoidsTheRackOfASuspectWithinTheRackLimit) {
  for (const uint32_t rack_count : {4, 5}) {
    FakeCluster cluster({.node_count = 15, .rack_count = rack_count});
    record_failure(cluster, cluster.nodes[0].id);
    EXPECT_EQ(count_by_rack(cluster, choose_placement(cluster).value()),
              (std::vector<size_t>{3, 3, 3, 2}));
    cluster.simulator.run_for(1s);  // The suspect answers its probe.
    EXPECT_EQ(count_by_rack(cluster, choose_placement(cluster).value()).size(), rack_count);
  }
}

TEST(NodeSelectorTest, UsesSuspectsOnlyIfNecessaryAndOtherUnusableNodesNever) {
  FakeCluster cluster({.node_count = 13});
  const NodeId suspect = cluster.nodes[0].id;
  const NodeId draining = cluster.nodes[1].id;
  cluster.get_node_info(draining).set_state(proto::NODE_STATE_DRAINING);
  cluster.refresh_view();
  record_failure(cluster, suspect);
  EXPECT_FALSE(contains_node(choose_placement(cluster).value(), suspect));
  std::vector<NodeId> excluded = {cluster.nodes[2].id};
  EXPECT_TRUE(contains_node(choose_placement(cluster, excluded).value(), suspect));
  excluded.push_back(cluster.nodes[3].id);
  EXPECT_TRUE(has_error(choose_placement(cluster, excluded), ErrorCode::kUnavailable));
  EXPECT_FALSE(cluster.io.nodes.accepts_writes(draining));
}

TEST(NodeSelectorTest, NodeThatIsDownDoesNotHideAFullCluster) {
  FakeCluster cluster({.node_count = 12});
  cluster.get_node_info(cluster.nodes[0].id).set_is_up(false);
  cluster.refresh_view();
  record_space(cluster, cluster.nodes[1].id, kGiB);
  EXPECT_TRUE(has_error(choose_placement(cluster), ErrorCode::kNoSpace));
  cluster.simulator.run_for(4s);  // The view, in which the node is empty, replaces the report.
  EXPECT_TRUE(choose_placement(cluster));
}

TEST(NodeSelectorTest, FullNodeThatIsDownDoesNotMakeTheClusterFull) {
  FakeCluster cluster({.node_count = kFragmentCount});
  proto::NodeSpace space = cluster.nodes[0].get_space();
  space.set_used_bytes(space.capacity_bytes() - kMiB);
  space.set_user_available_bytes(0);
  cluster.client.execute([&] { cluster.io.nodes.record_write(cluster.nodes[0].id, space); });
  ASSERT_TRUE(has_error(choose_placement(cluster), ErrorCode::kNoSpace));
  cluster.get_node_info(cluster.nodes[0].id).set_is_up(false);
  cluster.refresh_view();
  EXPECT_TRUE(choose_placement(cluster));
}

TEST(NodeSelectorTest, PlacementsAndReplacementsStayInOneCopyset) {
  FakeCluster cluster({.node_count = 200, .rack_count = 20});
  std::vector<CopysetMember> members(200);
  for (uint32_t index = 0; index < members.size(); ++index) {
    members[index] = {{cluster.nodes[index].id, index % 20}, kGiB};
  }
  const std::vector<Copyset> copysets = derive_copysets(members);
  for (int iteration = 0; iteration < 100; ++iteration) {
    const Placement placement = choose_placement(cluster).value();
    std::set<NodeId> nodes(placement.begin(), placement.end());
    nodes.insert(cluster.client.execute([&] {
      return cluster.io.nodes.choose_replacement(placement, 3, proto::SPACE_CLASS_USER).value();
    }));
    ASSERT_EQ(nodes.size(), kFragmentCount + 1);
    ASSERT_TRUE(std::ranges::any_of(copysets, [&](const Copyset& copyset) {
      return std::ranges::includes(std::set(copyset.begin(), copyset.end()), nodes);
    }));
  }
}

TEST(NodeSelectorTest, WritesToFewNodesAtATime) {
  FakeCluster cluster({.node_count = 200, .rack_count = 20});
  std::set<NodeId> nodes;
  const auto add_placements = [&] {
    for (int iteration = 0; iteration < 200; ++iteration) {
      const Placement placement = choose_placement(cluster).value();
      nodes.insert(placement.begin(), placement.end());
    }
  };
  add_placements();
  EXPECT_LE(nodes.size(), 4 * kCopysetSize);
  cluster.simulator.run_for(6min);
  add_placements();
  EXPECT_GT(nodes.size(), 4 * kCopysetSize);
}

struct FillCase {
  uint32_t node_count;
  uint32_t rack_count;
  uint32_t large_node_count;  // Of 1.25 times the capacity.
  double min_used_fraction;
};

TEST(NodeSelectorTest, FillsClustersEvenly) {
  // With 14 nodes in 4 racks, the rack limit itself costs some capacity.
  for (const FillCase& fill : std::vector<FillCase>{{12, 1, 0, 0.98},
                                                    {14, 1, 0, 0.98},
                                                    {12, 4, 0, 0.98},
                                                    {14, 4, 0, 0.93},
                                                    {12, 5, 0, 0.98},
                                                    {13, 11, 0, 0.98},
                                                    {14, 1, 5, 0.98},
                                                    {100, 10, 50, 0.98}}) {
    FakeCluster cluster({.node_count = fill.node_count, .rack_count = fill.rack_count});
    for (uint32_t index = 0; index < fill.large_node_count; ++index) {
      cluster.nodes[index].capacity_bytes += kGiB / 4;
    }
    const double used_fraction = fill_cluster(cluster);
    EXPECT_GE(used_fraction, fill.min_used_fraction)
        << "node_count=" << fill.node_count << " rack_count=" << fill.rack_count;
  }
}

TEST(NodeSelectorTest, FreeSpaceCountsOnlyWhatStripesCanFill) {
  FakeCluster cluster({.node_count = kFragmentCount + 1});
  cluster.refresh_view();
  const Placement placement = choose_placement(cluster).value();
  for (const NodeId node : placement) {
    record_space(cluster, node, cluster.get_node(node).capacity_bytes / 100 * 99);
  }
  cluster.refresh_view();
  // The empty node takes one fragment of each stripe, and so adds a tenth.
  EXPECT_NEAR(
      cluster.client.execute([&] { return cluster.io.nodes.get_space().get_free_fraction(); }),
      0.011, 0.0001);
}

TEST(NodeSelectorTest, RetriesAFullNodeBeforeItsNextReport) {
  FakeCluster cluster({.node_count = kFragmentCount});
  cluster.refresh_view();
  const NodeId node = choose_placement(cluster).value().front();
  proto::NodeSpace response;
  response.set_capacity_bytes(cluster.get_node(node).capacity_bytes);
  cluster.client.execute([&] {
    cluster.io.nodes.record_write(node, response);
    cluster.io.nodes.record_write(node, make_error(ErrorCode::kNoSpace, "node is full"));
  });
  EXPECT_TRUE(has_error(choose_placement(cluster), ErrorCode::kNoSpace));
  cluster.simulator.run_for(300ms);
  EXPECT_TRUE(choose_placement(cluster));
}

// Returns how long `node` stays suspect after a failure.
Duration measure_suspicion(FakeCluster& cluster, NodeId node) {
  const Instant start_time = cluster.simulator.get_time();
  record_failure(cluster, node);
  EXPECT_TRUE(cluster.simulator.run_until([&] { return !cluster.io.nodes.is_suspect(node); }));
  return cluster.simulator.get_time() - start_time;
}

TEST(NodeSelectorTest, AvoidsFewNodesWhenAllAreLateAtTimes) {
  FakeCluster cluster({.node_count = 40});
  cluster.nodes.back().process.lose_power();
  for (int round = 0; round < 20; ++round) {
    for (const FakeStorageNode& node : cluster.nodes) {
      record_failure(cluster, node.id);
    }
    cluster.simulator.run_for(100ms);
  }
  const auto is_suspect = [&](const auto& node) { return cluster.io.nodes.is_suspect(node.id); };
  EXPECT_LE(std::ranges::count_if(cluster.nodes, is_suspect), 5);
  EXPECT_TRUE(is_suspect(cluster.nodes.back()));
}

TEST(NodeSelectorTest, SuspicionBacksOffWhileANodeFlaps) {
  FakeCluster cluster;
  const NodeId node = cluster.nodes[0].id;
  EXPECT_LT(measure_suspicion(cluster, node), 20ms);
  for (int iteration = 0; iteration < 4; ++iteration) {
    measure_suspicion(cluster, node);
  }
  EXPECT_GT(measure_suspicion(cluster, node), 4s);
  cluster.simulator.run_for(15s);
  EXPECT_LT(measure_suspicion(cluster, node), 20ms);
}

TEST(NodeSelectorTest, SuspicionBacksOffForANodeThatFailsAtEachInfrequentUse) {
  FakeCluster cluster;
  const NodeId node = cluster.nodes[0].id;
  for (int iteration = 0; iteration < 3; ++iteration) {
    measure_suspicion(cluster, node);
    cluster.simulator.run_for(2s);
  }
  EXPECT_GT(measure_suspicion(cluster, node), 4s);
}

TEST(NodeSelectorTest, SuspicionLastsUntilTheNodeAnswers) {
  FakeCluster cluster;
  FakeStorageNode& node = cluster.nodes[0];
  node.process.pause();
  record_failure(cluster, node.id);
  const auto has_recovered = [&] { return !cluster.io.nodes.is_suspect(node.id); };
  EXPECT_FALSE(cluster.simulator.run_until(has_recovered, 30s));
  node.process.resume();
  EXPECT_TRUE(cluster.simulator.run_until(has_recovered, 1s));
}

}  // namespace
}  // namespace caldera
