#pragma once

#include "cluster/gateway_fixture.h"
#include "management/status.h"

namespace caldera {

// Steps for the tests of faults that last.
class FaultFixture : public GatewayFixture {
 protected:
  management::ClusterStatus get_status() {
    return run(management::get_status(cluster->make_context()));
  }

  // Fills kVolume with 'a', and returns its connection.
  nbd::Client& start_with_data(simulation::ClusterConfiguration configuration) {
    start_cluster(std::move(configuration));
    nbd::Client& client = connect(volume_uri);
    EXPECT_TRUE(is_answered(client, nbd::Command::kWrite, 0, kMiB));
    return client;
  }

  simulation::Node& find_node_with_data() {
    return *std::ranges::max(cluster->get_nodes(NodeRole::kStorage), {},
                             [](auto* node) { return node->disk->get_counters().written_bytes; });
  }

  // Returns a connection to each of `count` new volumes, at the first gateway.
  std::vector<nbd::Client*> connect_new_volumes(const std::string& prefix, size_t count,
                                                uint64_t size_bytes,
                                                std::optional<std::string> shard_gateway = {});

  // Returns whether the request succeeds within a minute.
  bool is_answered(nbd::Client& client, nbd::Command command, uint64_t offset, uint32_t length);

  // Returns the name of the leader of a shard, or of the cluster group for index 0.
  std::string find_leader(size_t group_index);

  void set_disk_latency(std::string_view node_name, Duration latency) {
    cluster->get_node(node_name).disk->set_latency(latency, latency);
  }

  SimulatedLinks& get_links() { return cluster->get_simulator().get_links(); }
};

}  // namespace caldera
