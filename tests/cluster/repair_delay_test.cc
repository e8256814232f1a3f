#include "cluster/fault_fixture.h"
#include "management/volumes.h"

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

TEST_F(RepairDelayTest, RepairStartsWhileAllMetadataNodesRestartInTurn) {
  start_with_data({.metadata_node_count = 3});
  run_for(15s);
  find_node_with_data().process.crash();
  run_for(10s);
  ASSERT_GT(get_status().degraded_chunk_count, 0);

  for (size_t count = 0; count < 12; ++count) {
    get_process(NodeRole::kMetadata, count % 3).restart();
    run_for(5s);
  }
  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

// Without storage-11, a stripe has 4 fragments in rack 0, and only a move to that node spreads it.
TEST_F(RepairDelayTest, MovesToAHungDiskDoNotOccupyTheSlotsOfRepairs) {
  constexpr uint32_t kWriteSize = 256 * kKiB;
  simulation::ClusterConfiguration configuration{
      .storage_node_count = 12, .rack_count = 4, .storage_rack_indexes = {{3, 0}}};
  configuration.metadata.initial_shard_count = 2;
  configuration.metadata.jobs.small_chunk_block_count = 0;
  start_cluster(configuration);
  const auto fill_new_volume = [&](const std::string& name) {
    ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {name}, kGiB)));
    nbd::Client& client = connect(attach_volume(name));
    for (uint64_t index = 0; index < 100; ++index) {
      ASSERT_TRUE(is_answered(client, nbd::Command::kWrite, index * kWriteSize, kWriteSize));
    }
  };
  fill_new_volume("degraded");
  set_disk_latency("storage-11", 10h);
  fill_new_volume("exposed");
  while (get_status().usable_host_count == 12) {
    run_for(1s);
  }
  ASSERT_GT(get_status().degraded_chunk_count, 0);
  ASSERT_GT(get_status().exposed_chunk_count, 0);

  run_for(JobOptions().repair_delay + 10s);
  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

}  // namespace
}  // namespace caldera
