#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "management/context.h"
#include "protocol/volume.pb.h"
#include "runtime/future.h"
#include "support/simulator.h"

namespace caldera::management {

MATCHER(is_success, "") {
  if (!arg) {
    *result_listener << arg.error().message;
  }
  return arg.has_value();
}

MATCHER_P2(is_error, code, text, "") {
  if (!arg) {
    *result_listener << arg.error().message;
  }
  return has_error(arg, code) && arg.error().message.contains(text);
}

std::vector<std::string> make_names(std::string_view prefix, int count);

// A simulated cluster of real metadata and storage nodes, with gateways that only send heartbeats.
class ClusterFixture : public testing::Test {
 protected:
  static constexpr int kMetadataNodeCount = 5;
  static constexpr int kGatewayCount = 2;
  static constexpr uint32_t kShardCount = 2;
  static constexpr Duration kOperationTimeout = 60s;

  // Returns once all nodes are up.
  void start_cluster(int storage_node_count = 0, uint32_t max_shard_imbalance = 256);

  // Starts a node with the configuration of the first ones. Empty strings stand for `name`.
  void start_metadata_node(const std::string& name, const std::string& host = "",
                           const std::string& rack = "");

  // Does what SIGTERM does.
  void terminate_metadata_node(const std::string& name);

  Process& get_process(const std::string& name) { return *processes_.at(name); }
  SimulatedDisk& get_disk(const std::string& name) { return *disks_.at(name); }

  const std::vector<Address>& get_metadata_addresses() const { return metadata_addresses_; }

  // Shard 0 stands for the cluster group.
  Process& find_leader(ShardId shard);

  void wait_until_nodes_up();

  Process& get_client_process() { return client_process_; }
  ClusterClient& get_client() { return client_process_.get_role<ClusterClient>(); }
  Context make_context(Duration timeout = kOperationTimeout);

  // Runs an operation of this module to completion.
  template <typename Result, typename... Parameters>
  Result run(Task<Result> (*operation)(Context, Parameters...),
             std::type_identity_t<Parameters>... arguments) {
    return client_process_.run(operation(make_context(), std::move(arguments)...));
  }

  proto::ShardStatistics get_statistics(ShardId shard);

  Simulator simulator{1};
  Duration node_timeout = 3s;  // Applies from start_cluster().
  FormatVersion initial_format_version = kNewestFormatVersion;

 private:
  Process& add_process(const std::string& name);

  Process& client_process_ = simulator.add_process("client");
  std::vector<Address> metadata_addresses_;
  uint32_t max_shard_imbalance_ = 0;
  std::map<std::string, Future<Status>> terminations_;
  std::map<std::string, Process*> processes_;
  std::map<std::string, SimulatedDisk*> disks_;
};

}  // namespace caldera::management
