#include "cli/config/node_config.h"

#include <arpa/inet.h>

#include <algorithm>
#include <map>

#include "cli/config/host_validation.h"
#include "management/names.h"
#include "os/files.h"

namespace caldera::cli {
namespace {

// A metadata node's file starts at this size, and grows with its log and checkpoints.
constexpr uint64_t kInitialMetadataDiskSize = 64 * kMiB;

// Reads an address that other processes connect to.
Address read_advertised_address(TomlReader& reader, const std::string& key) {
  Address address = reader.get_tcp_address(key);
  if (address.host == "0.0.0.0" || address.host == "::") {
    reader.reject_value(key, "an address that other hosts can reach, not a wildcard");
  }
  return address;
}

std::string read_source_host(TomlReader& reader) {
  std::string host = reader.get_text("source_host");
  in6_addr parsed;
  if (inet_pton(host.contains(':') ? AF_INET6 : AF_INET, host.c_str(), &parsed) != 1) {
    reader.reject_value("source_host", "an IP address");
  }
  return host;
}

LogLevel read_log_level(TomlReader& reader) {
  const std::map<std::string, LogLevel> levels = {{"debug", LogLevel::kDebug},
                                                  {"info", LogLevel::kInfo},
                                                  {"warning", LogLevel::kWarning},
                                                  {"error", LogLevel::kError}};
  const auto position = levels.find(reader.get_text("log_level"));
  if (position == levels.end()) {
    reader.reject_value("log_level", R"("debug", "info", "warning" or "error")");
    return LogLevel::kInfo;
  }
  return position->second;
}

// Returns whether `key` has the value `alternative`. An absent key has the value `standard`.
bool has_alternative_value(TomlReader& reader, const std::string& key, std::string_view standard,
                           std::string_view alternative) {
  const std::string value = reader.contains(key) ? reader.get_text(key) : std::string(standard);
  if (value != standard && value != alternative) {
    reader.reject_value(key, fmt::format("{:?} or {:?}", standard, alternative));
  }
  return value == alternative;
}

bool is_local_address(const Address& address) {
  return address.is_unix_socket() || is_loopback_host(address.host);
}

// Plaintext exposes the data and the URIs, but not every client accepts TLS, so a listener that
// other hosts can reach has no default.
bool read_nbd_tls_requirement(TomlReader& reader, const std::vector<Address>& addresses) {
  if (!reader.contains("nbd_tls") && !std::ranges::all_of(addresses, is_local_address)) {
    reader.reject_value("nbd_tls", R"("required", or "off" for plaintext on a trusted network)");
  }
  return has_alternative_value(reader, "nbd_tls", "off", "required");
}

GatewayGroupOptions read_gateway_group(TomlReader& reader) {
  GatewayGroupOptions group{
      .name = reader.get_text("group"),
      .address = format_address(read_advertised_address(reader, "group_address")),
      .member_address = format_address(read_advertised_address(reader, "nbd_address"))};
  if (!management::validate_name("group", group.name) || group.name == reader.get_text("name")) {
    reader.reject_value("group", "a valid name that no gateway has");
  }
  if (group.address == group.member_address) {
    reader.reject_value("nbd_address", "this gateway's own address, not group_address");
  }
  return group;
}

NodeConfig read_node_config(TomlReader& reader) {
  NodeConfig node{.name = reader.get_text("name"),
                  .access = read_cluster_access(reader),
                  .address = read_advertised_address(reader, "address")};
  if (const Status status = management::validate_name("node", node.name); !status) {
    reader.reject_value("name", fmt::format("a valid name ({})", status.error()));
  }
  node.listen_address =
      reader.contains("listen_address") ? reader.get_tcp_address("listen_address") : node.address;
  if (reader.contains("source_host")) {
    node.source_host = read_source_host(reader);
  }
  if (reader.contains("log_level")) {
    node.log_level = read_log_level(reader);
  }
  if (has_alternative_value(reader, "log_format", "text", "json")) {
    node.log_format = LogFormat::kJson;
  }
  if (reader.contains("pid_file")) {
    node.pid_file = reader.get_path("pid_file");
  }
  return node;
}

// Fills the options that storage and metadata nodes have in common.
template <typename Options>
void read_placement(TomlReader& reader, const NodeConfig& node, Options& options) {
  options.name = node.name;
  options.listen_address = node.listen_address;
  options.host = reader.contains("host") ? reader.get_text("host") : node.address.host;
  options.rack = reader.contains("rack") ? reader.get_text("rack") : options.host;
}

void read_optional_size(TomlReader& reader, const std::string& key, uint64_t minimum,
                        uint64_t& value) {
  if (reader.contains(key)) {
    value = reader.get_size(key, minimum);
  }
}

std::string read_token(TomlReader& reader, const std::string& key) {
  const std::filesystem::path path = reader.get_file_path(key);
  if (reader.is_detached()) {
    return "";
  }
  const Result<std::string> text = read_file(path);
  const Result<std::string> token = text ? api::parse_token(*text) : text;
  if (!token) {
    reader.reject_value(key, fmt::format("a file with a token ({})", token.error()));
  }
  return token.value_or("");
}

ApiConfig read_api_config(TomlReader& reader) {
  return {.address = reader.get_tcp_address("api_address"),
          .tokens = {.admin = read_token(reader, "api_admin_token_file"),
                     .read_only = read_token(reader, "api_read_only_token_file")},
          .audit_log_path = reader.get_path("api_audit_log")};
}

}  // namespace

StorageConfig read_storage_config(TomlReader& reader) {
  StorageConfig config{.node = read_node_config(reader)};
  read_placement(reader, config.node, config.options);
  config.options.advertised_address = config.node.address;
  config.options.metadata_addresses = config.node.access.metadata_addresses;
  config.options.accepts_data_loss = has_alternative_value(reader, "accept_data_loss", "no", "yes");
  if (reader.contains("device")) {
    config.disk.path = reader.get_path("device");
    for (const std::string key : {"data_dir", "disk_size"}) {
      if (reader.contains(key)) {
        reader.reject_value(key, "no such key, because device is set");
      }
    }
  } else {
    config.disk.path = reader.get_path("data_dir") / kDiskFileName;
    config.disk.create_size = round_down(reader.get_size("disk_size", kMinDiskSize), kIoAlignment);
  }
  return config;
}

MetadataConfig read_metadata_config(TomlReader& reader) {
  MetadataConfig config{.node = read_node_config(reader)};
  read_placement(reader, config.node, config.options);
  config.options.address = config.node.address;
  config.options.initial_members = config.node.access.metadata_addresses;
  config.disk = {.path = reader.get_path("data_dir") / kDiskFileName,
                 .create_size = kInitialMetadataDiskSize};
  if (reader.contains("shard_count")) {
    config.options.initial_shard_count = reader.get_count("shard_count", 1, kMaxShardCount);
  }
  read_optional_size(reader, "cluster_repair_bytes_per_second", kMiB,
                     config.options.jobs.cluster_repair_bytes_per_second);
  if (reader.contains("balance_interval_seconds")) {
    config.options.cluster.balance_interval =
        reader.get_count("balance_interval_seconds", 0, 3600) * 1s;
  }
  if (reader.contains("balance_shards")) {
    config.options.cluster.balances_shards = reader.get_count("balance_shards", 0, 1) == 1;
  }
  if (reader.contains("hot_iops")) {
    config.options.cluster.hot_iops = reader.get_count("hot_iops", 1, 100'000'000);
  }
  config.options.cluster.requires_formation_request = true;
  if (reader.contains("initial_storage_host_count")) {
    config.options.cluster.initial_storage_host_count =
        reader.get_count("initial_storage_host_count", 1, kFragmentCount);
  }
  if (reader.contains("api_address")) {
    config.api = read_api_config(reader);
  }
  if (reader.contains("api_audit_log")) {
    config.audit_log_path = reader.get_path("api_audit_log");
  }
  return config;
}

GatewayConfig read_gateway_config(TomlReader& reader) {
  GatewayConfig config{.node = read_node_config(reader)};
  GatewayProcessOptions& process = config.options;
  process.source_host = config.node.source_host;
  process.rpc_address = config.node.listen_address;
  const bool is_unix_socket =
      reader.contains("nbd_address") && reader.get_text("nbd_address").starts_with('/');
  process.advertised_nbd_address = is_unix_socket ? Address{.host = reader.get_text("nbd_address")}
                                                  : read_advertised_address(reader, "nbd_address");
  process.nbd_addresses = reader.contains("nbd_listen_addresses")
                              ? reader.get_addresses("nbd_listen_addresses")
                              : std::vector{process.advertised_nbd_address};
  process.requires_nbd_tls = read_nbd_tls_requirement(reader, process.nbd_addresses);
  if (reader.contains("thread_count")) {
    process.thread_count = reader.get_count("thread_count", 1, kMaxGatewayThreadCount);
  }

  GatewayOptions& gateway = process.gateway;
  gateway.name = config.node.name;
  gateway.rpc_address = format_address(config.node.address);
  gateway.metadata_addresses = config.node.access.metadata_addresses;
  if (reader.contains("group")) {
    gateway.group = read_gateway_group(reader);
  }
  read_optional_size(reader, "write_buffer_size", kMinWriteBufferSize, gateway.write_buffer_size);
  read_optional_size(reader, "read_cache_size", 0, gateway.read_cache_size);
  read_optional_size(reader, "map_cache_size", kMiB, gateway.map_cache_size);
  return config;
}

WorkerConfig read_worker_config(TomlReader& reader) {
  WorkerConfig config{.node = read_node_config(reader)};
  config.options.name = config.node.name;
  config.options.rpc_address = format_address(config.node.address);
  config.options.metadata_addresses = config.node.access.metadata_addresses;
  if (reader.contains("max_job_count")) {
    config.options.max_job_count = reader.get_count("max_job_count", 1, 1024);
  }
  read_optional_size(reader, "repair_bytes_per_second", kMiB,
                     config.options.repair_bytes_per_second);
  if (reader.contains("s3_config")) {
    config.s3_config_path = reader.get_file_path("s3_config");
  }
  return config;
}

}  // namespace caldera::cli
