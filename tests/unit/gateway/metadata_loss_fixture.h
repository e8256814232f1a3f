#pragma once

#include <gmock/gmock.h>

#include "management/status.h"
#include "unit/gateway/gateway_fixture.h"

namespace caldera {

// Replaces the disks of 7 metadata nodes that hold 2 shards.
class MetadataLossFixture : public GatewayFixture {
 protected:
  using Images = std::vector<SimulatedDisk::Image>;

  static constexpr size_t kMetadataNodeCount = 7;

  void start_cluster(FormatVersion version = kNewestFormatVersion) {
    simulation::ClusterConfiguration configuration{.metadata_node_count = kMetadataNodeCount};
    configuration.metadata.initial_shard_count = 2;
    configuration.metadata.cluster.initial_format_version = version;
    configuration.metadata.cluster.max_shard_imbalance = 1;
    GatewayFixture::start_cluster(configuration);
    run_for(3s);
  }

  Images save_images() {
    Images images;
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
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
