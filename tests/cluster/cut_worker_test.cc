// One of two workers reaches the metadata nodes, but not every storage node.
#include "cluster/fault_fixture.h"
#include "management/flatten.h"
#include "management/snapshots.h"
#include "management/volumes.h"

namespace caldera {
namespace {

// The parameter is the index of that worker.
class CutWorkerTest : public FaultFixture, public testing::WithParamInterface<size_t> {
 protected:
  void write_chunks() {
    simulation::ClusterConfiguration configuration{.storage_node_count = kFragmentCount + 1,
                                                   .worker_count = 2};
    configuration.metadata.jobs.repair_delay = 1s;
    nbd::Client& client = start_with_data(configuration);
    for (int index = 0; index < 16; ++index) {
      ASSERT_TRUE(is_answered(client, nbd::Command::kWrite, index % 4 * kMiB / 4, kMiB / 4));
    }
    run_for(30s);
  }

  void cut_worker_from(size_t storage_index) {
    get_links().block_link(get_process(NodeRole::kWorker, GetParam()).get_name(),
                           get_process(NodeRole::kStorage, storage_index).get_name());
  }
};

// The worker's only alternative to an unreachable node is one that answers, but counts as down.
TEST_P(CutWorkerTest, OtherWorkerTakesTheRepairsThatEndOnADownNode) {
  write_chunks();
  const simulation::Node& down_node = find_node_with_data();
  for (size_t index = 0, cut_count = 0; cut_count < 2; ++index) {
    if (&cluster->get_node(NodeRole::kStorage, index) != &down_node) {
      cut_worker_from(index);
      ++cut_count;
    }
  }
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    get_links().block_link(down_node.get_name(), node->get_name());
  }
  run_for(2min);

  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

// The worker has one slot for flattenings, and claims all of them before the other one starts.
TEST_P(CutWorkerTest, OtherWorkerTakesTheQueuedFlatteningsAfterOneTimeout) {
  simulation::ClusterConfiguration configuration{.worker_count = 2};
  configuration.worker.max_job_count = 2;
  configuration.metadata.jobs.max_flatten_job_count = 4;
  start_with_data(configuration);
  const management::Context context = cluster->make_context();
  ASSERT_TRUE(run(management::create_snapshots(context, {{kVolume, "base"}})));
  const std::vector<std::string> names{"clone-0", "clone-1", "clone-2", "clone-3"};
  ASSERT_TRUE(run(management::clone_volumes_in_shard(context, {kVolume, "base"}, names, {})));
  Process& other_worker = get_process(NodeRole::kWorker, 1 - GetParam());
  other_worker.crash();
  run_for(10s);
  for (size_t index = 0; index < configuration.storage_node_count; ++index) {
    cut_worker_from(index);
  }
  ASSERT_TRUE(run(management::start_flattening(context, names)));
  run_for(5s);
  other_worker.restart();
  run_for(45s);

  for (const std::string& name : names) {
    EXPECT_FALSE(run(management::get_volume_info(context, name)).value().is_flattening) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Workers, CutWorkerTest, testing::Values(0, 1));

}  // namespace
}  // namespace caldera
