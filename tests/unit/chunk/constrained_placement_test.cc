// Placement with nodes that are in maintenance, and with disks that have moved.
#include <gtest/gtest.h>

#include "support/fake_cluster.h"

namespace caldera {
namespace {

constexpr int kAttemptCount = 100;

class ConstrainedCluster : public FakeCluster {
 public:
  explicit ConstrainedCluster(uint32_t node_count, uint32_t maintenance_count = 0)
      : FakeCluster({.node_count = node_count, .rack_count = node_count}) {
    for (uint32_t index = 0; index < maintenance_count; ++index) {
      get_info(index).set_maintenance_end_time(INT64_MAX);
      nodes[index].capacity_bytes *= 2;  // The most free space is preferred.
    }
    refresh_view();
  }

  proto::StorageNodeInfo& get_info(size_t index) { return get_node_info(nodes[index].id); }

  Result<Placement> choose_placement() {
    return client.execute([&] { return io.nodes.choose_placement(proto::SPACE_CLASS_USER); });
  }

  bool is_in_maintenance(NodeId node) { return get_node_info(node).maintenance_end_time() != 0; }

  int64_t count_maintenance_nodes(const Placement& placement) {
    return std::ranges::count_if(placement, [&](NodeId node) { return is_in_maintenance(node); });
  }

  Placement make_placement(size_t first_index) {
    Placement placement;
    std::ranges::generate(placement, [&] { return nodes[first_index++].id; });
    return placement;
  }
};

TEST(ConstrainedPlacementTest, StripeHasAtMostThreeNodesInMaintenance) {
  ConstrainedCluster cluster(16, 5);
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    ASSERT_LE(cluster.count_maintenance_nodes(cluster.choose_placement().value()), 3);
  }
}

TEST(ConstrainedPlacementTest, JournalLeavesAPlacementWithFourNodesInMaintenance) {
  ConstrainedCluster cluster(15, 4);
  cluster.client.execute([&] {
    EXPECT_FALSE(cluster.io.nodes.is_well_spread(cluster.make_placement(0)));
    EXPECT_TRUE(cluster.io.nodes.is_well_spread(cluster.make_placement(1)));
  });
}

TEST(ConstrainedPlacementTest, ReplacementCountsTheFragmentsThatAreDown) {
  ConstrainedCluster cluster(16, 4);
  cluster.get_info(4).set_is_up(false);
  cluster.get_info(4).set_state(proto::NODE_STATE_DRAINING);
  cluster.refresh_view();
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const Result<NodeId> node = cluster.client.execute([&] {
      return cluster.io.nodes.choose_replacement(cluster.make_placement(2), 10,
                                                 proto::SPACE_CLASS_MOVE);
    });
    ASSERT_FALSE(cluster.is_in_maintenance(node.value()));
  }
}

TEST(ConstrainedPlacementTest, FourthNodeInMaintenanceDoesNotReplaceALateOne) {
  ConstrainedCluster cluster(12, 4);
  cluster.client.execute([&] {
    const Placement placement = cluster.make_placement(1);
    EXPECT_FALSE(cluster.io.nodes.choose_replacement(placement, 10, proto::SPACE_CLASS_USER));
    EXPECT_FALSE(cluster.io.nodes.choose_placement(proto::SPACE_CLASS_USER, {&placement[10], 1}));
  });
}

TEST(ConstrainedPlacementTest, FourthNodeInMaintenanceIsPreferredToOneThatIsDown) {
  ConstrainedCluster cluster(15, 4);
  for (size_t index = 11; index < 15; ++index) {
    cluster.get_info(index).set_is_up(false);
  }
  cluster.refresh_view();
  EXPECT_TRUE(
      std::ranges::is_permutation(cluster.choose_placement().value(), cluster.make_placement(0)));
}

TEST(ConstrainedPlacementTest, DiskThatHasMovedBetweenTwoOfElevenHostsBlocksNoStripe) {
  ConstrainedCluster cluster(11);
  proto::StorageNodeInfo moved = cluster.get_info(1);
  moved.set_id(make_node_id(HostId(1), 2).value);
  moved.set_name("moved");
  moved.set_host_domain(2);
  moved.mutable_space()->set_capacity_bytes(2 * kGiB);
  *cluster.metadata.view.add_storage_nodes() = moved;
  cluster.refresh_view();
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const Result<Placement> placement = cluster.choose_placement();
    ASSERT_TRUE(placement) << placement.error().message;
    ASSERT_TRUE(std::ranges::is_permutation(*placement, cluster.make_placement(0)));
  }
}

}  // namespace
}  // namespace caldera
