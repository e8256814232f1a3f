#include "management/layout_planner.h"

#include <set>

#include "management/shard_affinity.h"
#include "unit/management/cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::Each;
using testing::Pair;
using testing::SizeIs;

// Node I is called "nI", and is on its own host in rack I modulo `rack_count`.
std::vector<MetadataNode> make_nodes(int count, int rack_count) {
  std::vector<MetadataNode> nodes;
  for (const std::string& name : make_names("n", count)) {
    nodes.push_back({name, name, name, fmt::format("r{}", nodes.size() % rack_count), true});
  }
  return nodes;
}

TEST(LayoutPlannerTest, SpreadsReplicasAndLeadersOverNewNodes) {
  LayoutPlanner planner(make_nodes(21, 7), std::vector(12, make_names("n", 7)));
  ASSERT_THAT(planner.add_shards(20), is_success());
  planner.balance_replicas();
  planner.balance_leaders();
  EXPECT_THAT(planner.get_groups().front(), testing::UnorderedElementsAreArray(make_names("n", 7)));
  std::map<std::string, int> replica_counts;
  std::map<std::string, int> leader_counts;
  for (const LayoutPlanner::Voters& voters : planner.get_groups()) {
    EXPECT_THAT(std::set(voters.begin(), voters.end()), SizeIs(7));
    ++leader_counts[voters.front()];
    for (const std::string& voter : voters) {
      ++replica_counts[voter];
    }
  }
  EXPECT_THAT(replica_counts, Each(Pair(testing::_, 7)));
  EXPECT_THAT(leader_counts, Each(Pair(testing::_, testing::Le(2))));
}

TEST(LayoutPlannerTest, RebalanceKeepsReplicasInDistinctRacks) {
  std::vector<MetadataNode> nodes = make_nodes(7, 7);
  for (int index = 0; index < 21; ++index) {
    const std::string name = fmt::format("r{}-{}", index / 3, index % 3);
    nodes.push_back({name, name, name, name.substr(0, 2), true});
  }
  LayoutPlanner planner(nodes, std::vector(2, make_names("n", 7)));
  planner.balance_replicas();
  std::set<std::string> racks;
  for (const std::string& voter : planner.get_groups().back()) {
    racks.insert(std::ranges::find(nodes, voter, &MetadataNode::address)->rack);
  }
  EXPECT_THAT(racks, SizeIs(7));
}

TEST(LayoutPlannerTest, MoveKeepsTheRackToleranceOfTheRunningReplicas) {
  // The racks have 2, 2, 2 and 1 replicas, and the spare node n8 is in the first.
  std::vector<MetadataNode> nodes = make_nodes(9, 4);
  nodes.erase(nodes.begin() + 7);
  const auto move_replica = [&](const std::string& source, std::optional<std::string> destination) {
    return LayoutPlanner(nodes, {make_names("n", 7)}).move_replicas(source, destination);
  };
  EXPECT_TRUE(move_replica("n3", "n8"));
  nodes[1].is_up = false;
  EXPECT_TRUE(has_error(move_replica("n3", "n8"), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(move_replica("n3", std::nullopt), ErrorCode::kConflict));
  EXPECT_TRUE(move_replica("n0", "n8"));
  EXPECT_TRUE(move_replica("n1", "n8"));
}

TEST(LayoutPlannerTest, RebalanceRemovesTheSurplusReplicasOfASecondRecovery) {
  std::vector<MetadataNode> nodes = make_nodes(14, 7);
  nodes.back().is_up = false;
  LayoutPlanner planner(nodes, {make_names("n", 7), make_names("n", 14)});
  planner.balance_replicas();
  EXPECT_THAT(planner.get_groups().back(),
              testing::UnorderedElementsAre("n6", "n7", "n8", "n9", "n10", "n11", "n12"));

  LayoutPlanner small_planner(nodes, {make_names("n", 3), make_names("n", 6), make_names("n", 7)});
  small_planner.balance_replicas();
  EXPECT_THAT(small_planner.get_groups(), testing::ElementsAre(SizeIs(3), SizeIs(3), SizeIs(7)));
}

TEST(LayoutPlannerTest, NamesTheRuleThatAReplacementBreaks) {
  const auto replace_first_node = [](int voter_count, const MetadataNode& replacement) {
    std::vector<MetadataNode> nodes = make_nodes(voter_count, 3);
    nodes.push_back(replacement);
    return LayoutPlanner(nodes, {make_names("n", voter_count)}).move_replicas("n1", "x");
  };
  EXPECT_THAT(replace_first_node(7, {"x", "x", "x", "r1", false}),
              is_error(ErrorCode::kConflict, "is down"));
  EXPECT_THAT(replace_first_node(7, {"x", "x", "n2", "r2", true}),
              is_error(ErrorCode::kConflict, "host 'n2'"));
  EXPECT_THAT(replace_first_node(7, {"x", "x", "x", "r0", true}),
              is_error(ErrorCode::kConflict, "rack 'r0' would have 4 of the 7"));
  EXPECT_THAT(replace_first_node(5, {"x", "x", "x", "r1", true, true}),
              is_error(ErrorCode::kConflict, "runs a storage node"));
  EXPECT_THAT(replace_first_node(7, {"x", "x", "n1", "r2", true, true}), is_success());
}

TEST(LayoutPlannerTest, ClusterInOneRackCanStillGrow) {
  LayoutPlanner planner(make_nodes(7, 1), std::vector(2, make_names("n", 3)));
  ASSERT_THAT(planner.grow_groups(7), is_success());
  ASSERT_THAT(planner.add_shards(3), is_success());
  EXPECT_THAT(planner.get_groups(), Each(SizeIs(7)));
  EXPECT_THAT(planner.move_replicas("n0", std::nullopt),
              is_error(ErrorCode::kConflict, "start another metadata node"));
}

TEST(ShardAffinityTest, EachOfManyGatewaysGetsFewShards) {
  for (const auto& [shard_count, gateway_count] : {std::pair(32U, 600U), {32U, 32U}, {7U, 30U}}) {
    std::map<size_t, std::set<uint32_t>> shards_by_gateway;
    std::set<ShardId> selected_shards;
    for (uint32_t shard = 1; shard <= shard_count; ++shard) {
      const GatewayRange range = get_shard_gateways(ShardId(shard), shard_count, gateway_count);
      for (size_t index = 0; index < range.count; ++index) {
        shards_by_gateway[(range.first_index + index) % gateway_count].insert(shard);
      }
    }
    for (size_t gateway = 0; gateway < gateway_count; ++gateway) {
      const ShardId shard = select_gateway_shard(gateway, gateway_count, shard_count, 0);
      EXPECT_EQ(select_gateway_shard(gateway, gateway_count, shard_count, 1), shard);
      selected_shards.insert(shard);
    }
    EXPECT_THAT(selected_shards, SizeIs(shard_count));
    EXPECT_THAT(shards_by_gateway, SizeIs(gateway_count));
    EXPECT_THAT(shards_by_gateway,
                Each(Pair(testing::_, SizeIs(testing::Le(kMinGatewaysPerShard)))));
  }
}

}  // namespace
}  // namespace caldera::management
