#include "unit/gateway/fault_fixture.h"

namespace caldera {
namespace {

using RepairDelayTest = FaultFixture;

// The shard returns to its preferred leader before any other leader has lasted for `repair_delay`.
TEST_F(RepairDelayTest, RepairStartsWhileThePreferredLeaderKeepsCrashing) {
  simulation::ClusterConfiguration configuration;
  configuration.metadata.cluster.leader_return_delay = 10s;
  start_with_data(configuration);
  run_for(15s);
  Process& preferred_leader = cluster->get_node(find_leader(1)).process;
  find_node_with_data().process.crash();
  run_for(10s);
  ASSERT_GT(get_status().degraded_chunk_count, 0);

  for (int count = 0; count < 4; ++count) {
    preferred_leader.crash();
    run_for(2s);
    preferred_leader.restart();
    run_for(18s);
  }
  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

}  // namespace
}  // namespace caldera
