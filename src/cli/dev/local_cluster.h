// The nodes and the files of a cluster on one machine:
//
//   DIR/cluster.toml          The options and the subnet. It is written last.
//   DIR/client.toml
//   DIR/config/NODE.toml
//   DIR/credentials/NODE.pem
//   DIR/logs/NODE.log
//   DIR/run/NODE.pid
//   DIR/NODE/                 The node's data_dir, which holds nothing but its data.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/units.h"
#include "cli/dev/loopback.h"
#include "management/nodes.h"

namespace caldera::cli {

using management::NodeRole;

inline constexpr uint16_t kLocalRpcPort = 7400;
inline constexpr uint16_t kLocalApiPort = 7480;
inline constexpr uint32_t kMaxLocalStorageNodeCount = 5 * kHostsPerRow;
inline constexpr uint32_t kMaxLocalMetadataNodeCount = kHostsPerRow;

struct LocalClusterOptions {
  uint32_t storage_node_count = 14;
  uint32_t rack_count = 0;  // 0: one rack for each node.
  uint32_t metadata_node_count = 7;
  uint32_t shard_count = 2;
  uint32_t gateway_count = 2;
  uint32_t worker_count = 2;
  uint32_t gateway_thread_count = 0;  // 0: the gateway's default.
  uint64_t disk_size = kGiB;
  uint64_t write_buffer_size = 0;  // 0: the gateway's default.

  friend bool operator==(const LocalClusterOptions&, const LocalClusterOptions&) = default;
};

struct LocalNode {
  std::string name;
  NodeRole role;
  std::string host;
  std::string rack;
  std::filesystem::path data_dir;
  std::filesystem::path config_path;
  std::filesystem::path log_path;
  std::filesystem::path pid_path;

  Address get_rpc_address() const { return {host, kLocalRpcPort}; }

  // The NBD address of a gateway, and otherwise the RPC address.
  Address get_service_address() const;
};

class LocalCluster {
 public:
  // Describes a cluster, and touches no file. `directory` must be absolute.
  LocalCluster(std::filesystem::path directory, LocalClusterOptions options, Subnet subnet);

  static bool is_created(const std::filesystem::path& directory);

  // Fails with kNotFound if `directory` holds no cluster.
  static Result<LocalCluster> load(const std::filesystem::path& directory);

  // Writes the credentials and the configuration files of a new cluster. Fails with
  // kAlreadyExists, and writes nothing, if it would replace or adopt an existing file.
  Status create_files() const;

  const std::filesystem::path& get_directory() const { return directory_; }
  const LocalClusterOptions& get_options() const { return options_; }
  const std::vector<LocalNode>& get_nodes() const { return nodes_; }
  std::filesystem::path get_client_config_path() const { return directory_ / "client.toml"; }
  std::string get_api_url() const;

  // Fails with kNotFound.
  Result<LocalNode> find_node(std::string_view name) const;

 private:
  void add_nodes(NodeRole role, uint32_t count, uint32_t first_row);
  std::vector<std::string> get_metadata_addresses() const;
  Status write_node_config(const LocalNode& node) const;

  std::filesystem::path directory_;
  LocalClusterOptions options_;
  Subnet subnet_;
  std::vector<LocalNode> nodes_;
};

}  // namespace caldera::cli
