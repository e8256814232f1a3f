#include "cli/dev/local_cluster.h"

#include <algorithm>

#include "cli/config/node_config.h"
#include "cli/credential_directory.h"
#include "cli/formation.h"
#include "management/layout_planner.h"
#include "nbd/wire.h"
#include "os/files.h"

namespace caldera::cli {
namespace {

constexpr std::string_view kClusterFileName = "cluster.toml";

// The rows of the Subnet.
constexpr uint32_t kFirstStorageRow = 0;
constexpr uint32_t kMetadataRow = 5;
constexpr uint32_t kGatewayRow = 6;
constexpr uint32_t kWorkerRow = 7;

struct ClusterFile {
  LocalClusterOptions options;
  Subnet subnet;
};

ClusterFile read_cluster_file(TomlReader& reader) {
  return {.options = {.storage_node_count =
                          reader.get_count("storage_nodes", 1, kMaxLocalStorageNodeCount),
                      .rack_count = reader.get_count("racks", 0, kMaxLocalStorageNodeCount),
                      .metadata_node_count =
                          reader.get_count("metadata_nodes", 1, kMaxLocalMetadataNodeCount),
                      .shard_count = reader.get_count("shards", 1, kMaxShardCount),
                      .gateway_count = reader.get_count("gateways", 0, kHostsPerRow),
                      .worker_count = reader.get_count("workers", 0, kHostsPerRow),
                      .gateway_thread_count =
                          reader.get_count("gateway_threads", 0, kMaxGatewayThreadCount),
                      .disk_size = reader.get_size("disk_size", kMinDiskSize),
                      .write_buffer_size = reader.get_size("write_buffer", 0)},
          .subnet = {reader.get_count("subnet_index", 0, Subnet::kCount - 1)}};
}

Status write_cluster_file(const std::filesystem::path& path, const LocalClusterOptions& options,
                          Subnet subnet) {
  return write_toml_file(path, {{"storage_nodes", options.storage_node_count},
                                {"racks", options.rack_count},
                                {"metadata_nodes", options.metadata_node_count},
                                {"shards", options.shard_count},
                                {"gateways", options.gateway_count},
                                {"workers", options.worker_count},
                                {"gateway_threads", options.gateway_thread_count},
                                {"disk_size", static_cast<int64_t>(options.disk_size)},
                                {"write_buffer", static_cast<int64_t>(options.write_buffer_size)},
                                {"subnet_index", subnet.index}});
}

}  // namespace

Address LocalNode::get_service_address() const {
  return role == NodeRole::kGateway ? Address{host, nbd::kDefaultPort} : get_rpc_address();
}

LocalCluster::LocalCluster(std::filesystem::path directory, LocalClusterOptions options,
                           Subnet subnet)
    : directory_(std::move(directory)), options_(options), subnet_(subnet) {
  add_nodes(NodeRole::kStorage, options.storage_node_count, kFirstStorageRow);
  add_nodes(NodeRole::kMetadata, options.metadata_node_count, kMetadataRow);
  add_nodes(NodeRole::kGateway, options.gateway_count, kGatewayRow);
  add_nodes(NodeRole::kWorker, options.worker_count, kWorkerRow);
}

void LocalCluster::add_nodes(NodeRole role, uint32_t count, uint32_t first_row) {
  for (uint32_t index = 0; index < count; ++index) {
    const std::string name = fmt::format("{}-{}", management::format_node_role(role), index);
    const size_t rack = options_.rack_count == 0 ? nodes_.size() : index % options_.rack_count;
    nodes_.push_back({.name = name,
                      .role = role,
                      .host = subnet_.get_host(first_row * kHostsPerRow + index),
                      .rack = fmt::format("rack-{}", rack),
                      .data_dir = directory_ / name,
                      .config_path = directory_ / "config" / (name + ".toml"),
                      .log_path = directory_ / "logs" / (name + ".log"),
                      .pid_path = directory_ / "run" / (name + ".pid")});
  }
}

bool LocalCluster::is_created(const std::filesystem::path& directory) {
  return is_present(directory / kClusterFileName);
}

Result<LocalCluster> LocalCluster::load(const std::filesystem::path& directory) {
  if (!is_created(directory)) {
    return make_error(ErrorCode::kNotFound, "{} holds no cluster: create one with 'caldera dev up'",
                      directory.string());
  }
  ASSIGN_OR_RETURN(const ClusterFile file,
                   load_toml_file(directory / kClusterFileName, read_cluster_file));
  return LocalCluster(directory, file.options, file.subnet);
}

std::string LocalCluster::get_api_url() const {
  return fmt::format("https://{}:{}", subnet_.get_host(kMetadataRow * kHostsPerRow), kLocalApiPort);
}

Result<LocalNode> LocalCluster::find_node(std::string_view name) const {
  const auto position = std::ranges::find(nodes_, name, &LocalNode::name);
  if (position == nodes_.end()) {
    return make_error(ErrorCode::kNotFound, "the cluster in {} has no node {:?}",
                      directory_.string(), name);
  }
  return *position;
}

std::vector<std::string> LocalCluster::get_metadata_addresses() const {
  std::vector<std::string> addresses;
  for (const LocalNode& node : nodes_) {
    // As in an inventory, further nodes start without replicas.
    if (node.role == NodeRole::kMetadata && addresses.size() < management::kFullVoterCount) {
      addresses.push_back(format_address(node.get_rpc_address()));
    }
  }
  return addresses;
}

// Paths are relative, so that a stopped cluster can be moved or copied.
Status LocalCluster::write_node_config(const LocalNode& node) const {
  TomlEntries entries = {{"name", node.name},
                         {"address", format_address(node.get_rpc_address())},
                         {"source_host", node.host},
                         {"metadata_addresses", get_metadata_addresses()},
                         {"credentials", fmt::format("../credentials/{}.pem", node.name)},
                         {"pid_file", fmt::format("../run/{}.pid", node.name)}};
  if (node.role == NodeRole::kStorage || node.role == NodeRole::kMetadata) {
    entries.emplace_back("rack", node.rack);
    entries.emplace_back("data_dir", "../" + node.name);
  }
  if (node.role == NodeRole::kStorage) {
    entries.emplace_back("disk_size", static_cast<int64_t>(options_.disk_size));
    entries.emplace_back("accept_data_loss", "yes");  // Reads do not wait for an emptied disk.
  } else if (node.role == NodeRole::kMetadata) {
    entries.emplace_back("shard_count", options_.shard_count);
    if (options_.storage_node_count < kFragmentCount) {
      entries.emplace_back("initial_storage_host_count", options_.storage_node_count);
    }
    entries.emplace_back("api_address", format_address({node.host, kLocalApiPort}));
    entries.emplace_back("api_admin_token_file", "../credentials/admin.token");
    entries.emplace_back("api_read_only_token_file", "../credentials/read-only.token");
    entries.emplace_back("api_audit_log", fmt::format("../logs/{}.audit", node.name));
  } else if (node.role == NodeRole::kGateway) {
    entries.emplace_back("nbd_address", format_address(node.get_service_address()));
    if (options_.gateway_thread_count != 0) {
      entries.emplace_back("thread_count", options_.gateway_thread_count);
    }
    if (options_.write_buffer_size != 0) {
      entries.emplace_back("write_buffer_size", static_cast<int64_t>(options_.write_buffer_size));
    }
  }
  return write_toml_file(node.config_path, entries);
}

Status LocalCluster::create_files() const {
  const std::filesystem::path credentials_directory = directory_ / kCredentialsDirectoryName;
  std::vector<std::filesystem::path> new_paths = {credentials_directory, get_client_config_path()};
  std::vector<std::string> names = {"client"};
  // Clients of the API and of NBD over TLS verify the address of the server.
  std::vector<std::string> server_names;
  std::vector<std::string> server_hosts = {"127.0.0.1", "localhost"};  // For a load balancer.
  for (const LocalNode& node : nodes_) {
    if (node.role == NodeRole::kMetadata || node.role == NodeRole::kGateway) {
      server_names.push_back(node.name);
      server_hosts.push_back(node.host);
    } else {
      names.push_back(node.name);
    }
    new_paths.insert(new_paths.end(), {node.config_path, node.data_dir});
  }
  if (const auto path = std::ranges::find_if(new_paths, is_present); path != new_paths.end()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} exists, but is not part of a local cluster: choose another --dir",
                      path->string());
  }

  RETURN_IF_ERROR(create_credential_files(credentials_directory, names));
  RETURN_IF_ERROR(create_credential_files(credentials_directory, server_names, server_hosts));
  RETURN_IF_ERROR(ensure_directory(directory_ / "config"));
  for (const LocalNode& node : nodes_) {
    RETURN_IF_ERROR(write_node_config(node));
  }
  RETURN_IF_ERROR(
      write_toml_file(get_client_config_path(), {{"metadata_addresses", get_metadata_addresses()},
                                                 {"credentials", "credentials/client.pem"}}));
  RETURN_IF_ERROR(create_formation_marker(get_client_config_path()));
  return write_cluster_file(directory_ / kClusterFileName, options_, subnet_);
}

}  // namespace caldera::cli
