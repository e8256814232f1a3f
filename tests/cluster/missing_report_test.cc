// A storage node's report of missing fragments meets metadata nodes that run on old disks.
#include "cluster/metadata_loss_fixture.h"

namespace caldera {
namespace {

using MissingReportTest = MetadataLossFixture;

TEST_F(MissingReportTest, ReportOutlivesATemporaryRollback) {
  start_cluster();
  for (const simulation::Node* worker : cluster->get_nodes(NodeRole::kWorker)) {
    worker->process.crash();
  }
  const Images old_metadata_images = save_images();
  const Images old_storage_images = save_images(NodeRole::kStorage);
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(wait_for_reply(start_request(client, nbd::Command::kWrite, 0, 256 * kKiB, 'a')));
  run_for(3s);
  // A node lists its references at once, and reports those that it lacks 2 s after its start.
  restart_nodes(NodeRole::kStorage,
                Images(old_storage_images.begin(), old_storage_images.begin() + 3));
  run_for(1500ms);
  const Images current_metadata_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_metadata_images);
  run_for(3s);
  restart_nodes(NodeRole::kMetadata, current_metadata_images);
  run_for(6s);

  const management::ClusterStatus status = get_status();
  EXPECT_EQ(status.usable_host_count, cluster->get_nodes(NodeRole::kStorage).size());
  EXPECT_GT(status.degraded_chunk_count, 0);
  EXPECT_LT(status.tolerated_data_failure_count, kParityFragmentCount);
}

}  // namespace
}  // namespace caldera
