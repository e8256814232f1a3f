// How a drain ends when its node keeps the sources of data on substitute disks.
#include <gtest/gtest-spi.h>

#include "management/drain.h"
#include "simulation/node_operations.h"
#include "unit/simulation/retained_sources_fixture.h"

namespace caldera::management::sources_test {
namespace {

class DrainWithSourcesTest : public RetainedSourcesTest {
 protected:
  void SetUp() override {
    for (uint32_t index = 0; index < GetParam().substitute_count; ++index) {
      spare_disks[index] = nodes[index]->swap_disk(std::move(spare_disks[index]));
      simulator.run_for(20s);
    }
    ASSERT_THAT(run(start_drain, selection), is_success());
  }

  void wait_until_only_sources_remain() {
    simulator.run_for(30s);
    const DrainProgress drain = run(list_drains).value().at(0);
    ASSERT_EQ(drain.state, NodeState::kDraining);
    ASSERT_EQ(drain.fragment_count, 0);
  }

  const NodeSelection selection{.names = {nodes.back()->get_name()}};
};

TEST_P(DrainWithSourcesTest, DrainFinishesWhenDisksAreConfirmed) {
  wait_until_only_sources_remain();
  simulator.run_for(kUnconfirmedPeriod);
  EXPECT_EQ(run(list_drains).value().at(0).state, NodeState::kRetired);
  expect_intact("marker");
}

// A known issue: a drain does not move retained sources.
TEST_P(DrainWithSourcesTest, DrainFinishesBeforeDisksAreConfirmed) {
  simulator.run_for(2 * kProvisionalPeriod);
  const DrainProgress drain = run(list_drains).value().at(0);
  ASSERT_EQ(drain.fragment_count, 0);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drain.state, NodeState::kRetired), "drain.state");
}

TEST_P(DrainWithSourcesTest, DrainFinishesAfterOriginalDisksReturn) {
  wait_until_only_sources_remain();
  return_disks();
  simulator.run_for(kUnconfirmedPeriod + kProvisionalPeriod);
  EXPECT_EQ(run(list_drains).value().at(0).state, NodeState::kRetired);
  expect_intact("marker");
}

TEST_P(DrainWithSourcesTest, DrainFinishesOnceTheLossIsAccepted) {
  wait_until_only_sources_remain();
  cluster.accept_data_loss();
  simulator.run_for(40s);
  EXPECT_EQ(run(list_drains).value().at(0).state, NodeState::kRetired);
  expect_intact("marker");
}

TEST_P(DrainWithSourcesTest, RemovalRequiresForceAndStoppedNode) {
  wait_until_only_sources_remain();
  EXPECT_THAT(run(remove_nodes, selection), is_error(ErrorCode::kConflict, selection.names[0]));
  nodes.back()->process.crash();
  simulator.run_for(10s);
  EXPECT_THAT(run(remove_unused_nodes, selection), is_error(ErrorCode::kConflict, "may hold"));
  EXPECT_THAT(run(remove_nodes, selection), is_success());
  EXPECT_THAT(run(list_drains).value(), testing::IsEmpty());
  restart_nodes(NodeRole::kGateway);
  expect_intact("marker");
}

TEST_P(DrainWithSourcesTest, ForcedRemovalRefusesNodeWithReferencedFragments) {
  worker.crash();
  nodes.back()->process.crash();
  simulator.run_for(10s);
  const DrainProgress drain = run(list_drains).value().at(0);
  ASSERT_TRUE(drain.has_retained_sources);
  ASSERT_GT(drain.fragment_count, 0);
  EXPECT_THAT(run(remove_nodes, selection), is_error(ErrorCode::kConflict, "may hold"));
}

INSTANTIATE_TEST_SUITE_P(Disks, DrainWithSourcesTest, testing::Values(Substitution{true, 12, 6}));

using LateMountTest = RetainedSourcesTest;

TEST_P(LateMountTest, DrainDoesNotWaitForOriginalDisksThatWereNeverRebuilt) {
  swap_disks();
  simulator.run_for(10s);
  return_disks();
  simulator.run_for(20s);
  ASSERT_THAT(run(start_drain, {.names = {nodes.back()->get_name()}}), is_success());
  simulator.run_for(40s);
  EXPECT_EQ(run(list_drains).value().at(0).state, NodeState::kRetired);
  expect_intact("marker");
}

INSTANTIATE_TEST_SUITE_P(Disks, LateMountTest,
                         testing::Values(Substitution{true, 12, 8},
                                         Substitution{true, 12, 8, kFormatVersion2}));

using Version1DrainTest = RetainedSourcesTest;

TEST_P(Version1DrainTest, DrainWaitsForADiskThatItsReplacementHasRetired) {
  const std::string name = nodes[0]->get_name();
  const auto check_references = [&](const std::string& drained_name) {
    return client.run(simulation::check_retired_nodes_are_unreferenced(cluster, drained_name));
  };
  worker.crash();
  swap_disks();
  simulator.run_for(10s);
  ASSERT_THAT(run(start_drain, {.names = {name}}), is_success());
  simulator.run_for(10s);
  EXPECT_EQ(run(list_drains).value().at(0).state, NodeState::kDraining);
  EXPECT_THAT(check_references(name), is_error(ErrorCode::kConflict, "referenced fragments"));
  EXPECT_THAT(check_references(nodes[1]->get_name()), is_success());
  worker.restart();
  simulator.run_for(40s);
  EXPECT_EQ(run(list_drains).value().at(0).state, NodeState::kRetired);
  EXPECT_THAT(check_references(name), is_success());
  expect_intact("marker");
}

INSTANTIATE_TEST_SUITE_P(Disks, Version1DrainTest,
                         testing::Values(Substitution{true, 12, 1, kFormatVersion1}));

}  // namespace
}  // namespace caldera::management::sources_test
