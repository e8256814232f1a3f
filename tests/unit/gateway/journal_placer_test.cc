#include "gateway/journal_placer.h"

#include <gtest/gtest.h>

#include "support/fake_cluster.h"

namespace caldera {
namespace {

TEST(JournalPlacerTest, ReplacesAPlacementWhoseNodesHaveBecomeProvisional) {
  FakeCluster cluster({.node_count = 14, .rack_count = 14});
  JournalPlacer placer(cluster.io);
  const auto place_batch = [&] {
    return cluster.client.execute([&] { return *placer.place_batch(1).value(); });
  };
  const Placement first = place_batch();
  for (const NodeId node : std::span(first).first(6)) {
    cluster.get_node_info(node).set_is_provisional(true);
  }
  cluster.refresh_view();

  EXPECT_EQ(
      std::ranges::count_if(
          place_batch(), [&](NodeId node) { return cluster.get_node_info(node).is_provisional(); }),
      3);
}

}  // namespace
}  // namespace caldera
