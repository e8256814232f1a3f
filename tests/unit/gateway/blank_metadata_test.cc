// A storage disk is replaced while the metadata nodes run on blank disks.
#include "unit/gateway/metadata_loss_fixture.h"

namespace caldera {
namespace {

using BlankMetadataTest = MetadataLossFixture;

TEST_F(BlankMetadataTest, BlankStorageDiskWaitsForTheReturningCluster) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  const uint64_t registration_count = get_counter("log.storage_node_registered");
  ASSERT_GT(registration_count, 0);
  const Images current_images = save_images();
  restart_nodes(NodeRole::kMetadata, make_blank_images());
  run_for(5s);
  const simulation::Node& node = cluster->get_node(NodeRole::kStorage, 0);
  node.process.crash();
  node.disk->restore_image(make_blank_images(1).front());
  node.process.restart();
  run_for(5s);
  EXPECT_EQ(get_counter("log.storage_node_registered"), registration_count);

  restart_nodes(NodeRole::kMetadata, current_images);
  EXPECT_TRUE(write_block(client, 1, 'b'));
  run_for(60s);
  expect_healthy();
  EXPECT_EQ(read_block(client, 0), make_block('a'));
}

}  // namespace
}  // namespace caldera
