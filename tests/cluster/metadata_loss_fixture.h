#pragma once

#include <gmock/gmock.h>

#include "cluster/gateway_fixture.h"
#include "management/status.h"

namespace caldera {

// Replaces the disks of 7 metadata nodes that hold 2 shards.
class MetadataLossFixture : public GatewayFixture {
 protected:
  using Images = std::vector<SimulatedDisk::Image>;

  static constexpr size_t kMetadataNodeCount = 7;

  void start_cluster(FormatVersion version = kNewestFormatVersion, ShardOptions shard = {}) {
    simulation::ClusterConfiguration configuration{.metadata_node_count = kMetadataNodeCount};
    configuration.metadata.initial_shard_count = 2;
    configuration.metadata.cluster.initial_format_version = version;
    configuration.metadata.cluster.max_shard_imbalance = 1;
    configuration.metadata.shard = shard;
    GatewayFixture::start_cluster(configuration);
    run_for(3s);
  }

  Images save_images(NodeRole role = NodeRole::kMetadata) {
    Images images;
    for (const simulation::Node* node : cluster->get_nodes(role)) {
      images.push_back(node->disk->save_image());
    }
    return images;
  }

  Images make_blank_images(size_t count = kMetadataNodeCount) {
    return Images(count, {.size = cluster->get_configuration().disk.size});
  }

  // Restarts the first nodes of `role` on `images`, and the others on their own disks.
  void restart_nodes(NodeRole role, const Images& images = {}) {
    for (size_t index = 0; simulation::Node * node : cluster->get_nodes(role)) {
      node->process.crash();
      if (index < images.size()) {
        node->disk->restore_image(images[index++]);
      }
      node->process.restart();
    }
  }

  void replace_metadata_disk(size_t index, const Images& images) {
    const simulation::Node& node = cluster->get_node(NodeRole::kMetadata, index);
    node.process.crash();
    node.disk->restore_image(images[index]);
    node.process.restart();
  }

  // Writes 'b' to block 0, and stops nodes 0 and 1. Nodes 2 to 5, one more than is tolerated, then
  // get the disks of a time at which those were vacant. With node 6, which is stale but never
  // restarts, they need no other vote.
  void prepare_forked_history() {
    SimulatedLinks& links = cluster->get_simulator().get_links();
    const auto apply_to_first_nodes = [this](void (Process::*action)()) {
      for (const size_t index : {0, 1}) {
        (get_process(NodeRole::kMetadata, index).*action)();
      }
    };
    apply_to_first_nodes(&Process::lose_power);
    run_for(30s);
    const Images old_images = save_images();
    nbd::Client& client = connect(volume_uri);
    ASSERT_TRUE(write_block(client, 0, 'a'));
    const std::string stale_host = get_process(NodeRole::kMetadata, 6).get_name();
    links.isolate_host(stale_host);
    apply_to_first_nodes(&Process::restart);
    run_for(5s);
    for (int write_count = 0; write_count < 50; ++write_count) {
      ASSERT_TRUE(write_block(client, 0, 'b'));
    }
    run_for(1s);
    apply_to_first_nodes(&Process::lose_power);
    for (const size_t index : {2, 3, 4, 5}) {
      replace_metadata_disk(index, old_images);
    }
    links.reset_connections(stale_host);
    links.heal();
  }

  management::ClusterStatus get_status() {
    return run(management::get_status(cluster->make_context()));
  }

  void expect_problem(management::Health health, const std::string& text) {
    const management::ClusterStatus status = get_status();
    EXPECT_EQ(status.health, health);
    EXPECT_THAT(status.problems, testing::Contains(testing::HasSubstr(text)));
  }

  void expect_healthy() { EXPECT_THAT(get_status().problems, testing::IsEmpty()); }
};

}  // namespace caldera
