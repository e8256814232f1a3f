// One of two workers reaches the metadata nodes, but not every storage node.
#include "cluster/fault_fixture.h"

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

INSTANTIATE_TEST_SUITE_P(Workers, CutWorkerTest, testing::Values(0, 1));

}  // namespace
}  // namespace caldera
