#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <string>

#include "nbd/client.h"
#include "simulation/cluster.h"

namespace caldera {

// A simulated cluster with the volume kVolume, attached to its first gateway.
class GatewayFixture : public testing::Test {
 protected:
  using NodeRole = simulation::NodeRole;
  using Reply = std::optional<Result<Buffer>>;  // Empty while the request is in flight.

  static constexpr const char* kVolume = "volume";

  void TearDown() override;

  void start_cluster(simulation::ClusterConfiguration configuration = {}, bool is_shared = false);

  template <typename T>
  T run(Task<T> task) {
    return cluster->get_client().run(std::move(task));
  }

  void run_for(Duration duration) { cluster->get_simulator().run_for(duration); }

  nbd::Uri attach_volume(const std::string& name, bool is_shared = false);
  nbd::Uri create_and_attach_snapshot(const std::string& snapshot);

  // The result lives until the end of the test.
  nbd::Client& connect(const nbd::Uri& uri);

  // A write stores `length` copies of `value`. The result lives until the end of the test.
  const Reply& start_request(nbd::Client& client, nbd::Command command, uint64_t offset,
                             uint32_t length, char value = 0);
  const Result<Buffer>& wait_for_reply(const Reply& reply);

  const Result<Buffer>& write_block(nbd::Client& client, uint64_t block, char value);

  // Returns the bytes of `block`, or the message of the error.
  std::string read_block(nbd::Client& client, uint64_t block);
  static std::string make_block(char value) { return std::string(kBlockSize, value); }

  Process& get_process(NodeRole role, size_t index = 0) {
    return cluster->get_node(role, index).process;
  }
  uint64_t get_counter(const std::string& name);

  uint64_t read_cache_size = 0;  // Without a cache, reads verify what is stored.
  SimulatorOptions simulator_options;
  std::optional<simulation::Cluster> cluster;
  nbd::Uri volume_uri;
};

}  // namespace caldera
