// A storage disk is replaced while the metadata nodes run on blank disks or on old copies.
#include "cluster/metadata_loss_fixture.h"

namespace caldera {
namespace {

class SubstituteMetadataTest : public MetadataLossFixture {
 protected:
  void SetUp() override { start_cluster(); }

  void replace_storage_disk(size_t index) {
    const simulation::Node& node = cluster->get_node(NodeRole::kStorage, index);
    node.process.crash();
    node.disk->restore_image(make_blank_images(1).front());
    node.process.restart();
  }

  // Returns how many registrations `substitutes` accepted.
  uint64_t replace_disk_during_substitution(const Images& substitutes, Duration delay,
                                            size_t node_index = 0) {
    nbd::Client& client = connect(volume_uri);
    EXPECT_TRUE(write_block(client, 0, 'a'));
    run_for(1s);
    const Images current_images = save_images();
    restart_nodes(NodeRole::kMetadata, substitutes);
    run_for(delay);
    const uint64_t initial_count = get_counter("log.storage_node_registered");
    replace_storage_disk(node_index);
    run_for(5s);
    const uint64_t registration_count = get_counter("log.storage_node_registered") - initial_count;

    restart_nodes(NodeRole::kMetadata, current_images);
    EXPECT_TRUE(write_block(client, 1, 'b'));
    run_for(60s);
    expect_healthy();
    EXPECT_EQ(read_block(client, 0), make_block('a'));
    return registration_count;
  }
};

TEST_F(SubstituteMetadataTest, BlankMetadataAdmitsNoDiskOnceItHasSeenTheOthers) {
  EXPECT_EQ(replace_disk_during_substitution(make_blank_images(), 5s), 0);
}

TEST_F(SubstituteMetadataTest, OldMetadataAdmitsNoReplacementDisk) {
  EXPECT_EQ(replace_disk_during_substitution(save_images(), 5s), 0);
}

// Every first identifier then belongs to a replaced disk, whose heartbeats no node competes with.
TEST_F(SubstituteMetadataTest, DiskThatJoinedBlankMetadataDoesNotKeepItsIdentifier) {
  for (size_t index = 0; index < cluster->get_configuration().storage_node_count; ++index) {
    replace_storage_disk(index);
    run_for(5s);
  }
  EXPECT_EQ(replace_disk_during_substitution(make_blank_images(), 0s), 1);
}

// Old metadata admits the disk because it might confirm the group, and a gateway writes to it.
TEST_F(SubstituteMetadataTest, DiskThatStoredFragmentsUnderOldMetadataJoinsTheCurrentMetadata) {
  cluster->accept_data_loss();
  const Images old_images = save_images();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  run_for(5s);
  const Images current_images = save_images();

  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.crash();
  }
  restart_nodes(NodeRole::kMetadata, old_images);
  replace_storage_disk(0);
  run_for(2s);
  restart_nodes(NodeRole::kStorage);
  const Reply& write = start_request(client, nbd::Command::kWrite, kBlockSize, kMiB / 2, 'b');
  run_for(10s);

  restart_nodes(NodeRole::kMetadata, current_images);
  EXPECT_TRUE(wait_for_reply(write));
  run_for(60s);
  expect_healthy();
  EXPECT_EQ(read_block(client, 0), make_block('a'));
  EXPECT_EQ(read_block(client, 1), make_block('b'));
}

class EachNodeTest : public SubstituteMetadataTest, public testing::WithParamInterface<size_t> {};

// One of the nodes was the first to register with the real cluster too.
TEST_P(EachNodeTest, DiskThatJoinedBlankMetadataTakesNoFragmentUnderThatIdentifier) {
  EXPECT_EQ(replace_disk_during_substitution(make_blank_images(), 0s, GetParam()), 1);
}

INSTANTIATE_TEST_SUITE_P(SubstituteMetadata, EachNodeTest, testing::Range<size_t>(0, 14));

}  // namespace
}  // namespace caldera
