// The configuration files of the four roles. docs/configuration.md lists their keys.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "api/tokens.h"
#include "base/log.h"
#include "cli/config/cluster_access.h"
#include "gateway/gateway_process.h"
#include "metadata/metadata_server.h"
#include "storage/storage_node.h"
#include "worker/worker.h"

namespace caldera::cli {

inline constexpr uint64_t kMinDiskSize = 16 * kMiB;
inline constexpr uint64_t kMinWriteBufferSize = kMiB;
inline constexpr uint32_t kMaxGatewayThreadCount = 256;

// The file that a storage or metadata node keeps in its `data_dir`.
inline constexpr std::string_view kDiskFileName = "disk";

struct ApiConfig {
  Address address;
  api::Tokens tokens;
  std::filesystem::path audit_log_path;
};

// The settings that every role has.
struct NodeConfig {
  std::string name;
  ClusterAccess access;
  Address address;  // Where other processes reach this node.
  Address listen_address;
  std::string source_host;  // Empty: the kernel chooses.
  LogLevel log_level = LogLevel::kInfo;
  LogFormat log_format = LogFormat::kText;
  std::optional<std::filesystem::path> pid_file;
};

struct DiskConfig {
  std::filesystem::path path;
  uint64_t create_size = 0;  // The size of a new file. 0 for a device, which must exist.
};

struct StorageConfig {
  NodeConfig node;
  DiskConfig disk;
  StorageOptions options;
};

struct MetadataConfig {
  NodeConfig node;
  DiskConfig disk;
  MetadataOptions options;
  std::optional<ApiConfig> api;
  std::optional<std::filesystem::path> audit_log_path;  // Also without `api`.
};

struct GatewayConfig {
  NodeConfig node;
  GatewayProcessOptions options;  // Without the credentials.
};

struct WorkerConfig {
  NodeConfig node;
  WorkerOptions options;
  std::optional<std::string> s3_config_path;
};

// For load_toml_file().
StorageConfig read_storage_config(TomlReader& reader);
MetadataConfig read_metadata_config(TomlReader& reader);
GatewayConfig read_gateway_config(TomlReader& reader);
WorkerConfig read_worker_config(TomlReader& reader);

}  // namespace caldera::cli
