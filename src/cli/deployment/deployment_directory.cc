#include "cli/deployment/deployment_directory.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "cli/config/cluster_access.h"
#include "cli/credential_directory.h"
#include "cli/formation.h"
#include "os/files.h"
#include "rpc/credentials.h"

namespace caldera::cli {
namespace {

using std::filesystem::path;

constexpr std::string_view kClientFileName = "client.toml";
constexpr std::string_view kPendingFileName = "pending-changes";

// The keys whose hosts a node's certificate names.
constexpr std::array kAddressKeys{"address", "api_address", "nbd_address", "group_address"};

// The files to write, once nothing else can fail.
class FileSet {
 public:
  void add_file(path file_path, std::string contents, mode_t mode) {
    files_.push_back({std::move(file_path), std::move(contents), mode});
  }

  // Syncs once for all files, of which there can be thousands.
  Status write_files(const path& directory) const {
    for (const File& file : files_) {
      RETURN_IF_ERROR(ensure_directory(file.file_path.parent_path(), FileSync::kDeferred));
      RETURN_IF_ERROR(write_file(file.file_path, file.contents, file.mode, FileSync::kDeferred));
    }
    return sync_file_system(directory);
  }

 private:
  struct File {
    path file_path;
    std::string contents;
    mode_t mode;
  };

  std::vector<File> files_;
};

// Returns the names under which clients reach `node`.
std::vector<std::string> list_certificate_hosts(const InventoryNode& node) {
  std::vector<std::string> hosts;
  for (const char* key : kAddressKeys) {
    const std::string* const text = node.find_text(key);
    const Result<Address> address = parse_address(text == nullptr ? "" : *text);
    if (address && !address->is_unix_socket() && std::ranges::count(hosts, address->host) == 0) {
      hosts.push_back(address->host);
    }
  }
  return hosts;
}

// Whether `node` has an address on a host that its `previous_config` did not name.
bool needs_new_certificate(const InventoryNode& node, const std::string& previous_config) {
  Result<TomlReader> reader = TomlReader::parse_detached(node.name, previous_config);
  std::vector<std::string> hosts = list_certificate_hosts(node);
  for (const char* key : kAddressKeys) {
    if (reader && reader->contains(key)) {
      std::erase(hosts, reader->get_tcp_address(key).host);
    }
  }
  return !hosts.empty();
}

bool has_role(const path& credentials_path, Role role) {
  const Result<Identity> identity = load_identity(credentials_path);
  return identity && identity->role == role;
}

// The URIs of running guests name the previous hosts of a gateway. If the host of its `address` has
// changed, its previous credential is in a sibling of the directory of `file_path`.
void add_previous_hosts(const path& file_path, std::vector<std::string>& hosts) {
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(file_path.parent_path().parent_path(), error)) {
    if (const auto previous = rpc::load_credentials(entry.path() / file_path.filename())) {
      for (const std::string& host : rpc::list_certified_hosts(*previous)) {
        if (std::ranges::count(hosts, host) == 0) {
          hosts.push_back(host);
        }
      }
    }
  }
}

Status add_credentials(FileSet& files, const rpc::Credentials& authority, const InventoryNode& node,
                       const path& file_path) {
  const Role role = get_credential_role(node.role);
  std::vector<std::string> hosts = list_certificate_hosts(node);
  if (role == Role::kGateway) {
    add_previous_hosts(file_path, hosts);
  }
  const auto credentials = rpc::issue_credentials(authority, node.name, role, hosts);
  if (!credentials) {
    return make_error(credentials.error().code, "{}: {}", node.location, credentials.error());
  }
  files.add_file(file_path, rpc::format_credentials(*credentials), kPrivateFileMode);
  return {};
}

Status add_tokens(FileSet& files, const path& source_directory, const path& host_directory) {
  for (const char* file_name : kTokenFileNames) {
    ASSIGN_OR_RETURN(std::string token, read_file(source_directory / file_name));
    files.add_file(host_directory / file_name, std::move(token), kPrivateFileMode);
  }
  return {};
}

// The file has the line "new NAME" or "changed NAME" for each node.
Result<std::set<std::string>> read_pending_changes(const path& file_path) {
  std::set<std::string> lines;
  if (is_present(file_path)) {
    ASSIGN_OR_RETURN(const std::string text, read_file(file_path));
    for (const auto line : std::views::split(text, '\n')) {
      lines.emplace(line.begin(), line.end());
    }
  }
  return lines;
}

Result<std::vector<NodeFiles>> write_node_files(const path& directory, const Inventory& inventory,
                                                bool keeps_credentials) {
  const path credentials_directory = directory / kCredentialsDirectoryName;
  ASSIGN_OR_RETURN(const rpc::Credentials authority,
                   rpc::load_credentials(credentials_directory / kAuthorityFileName));
  FileSet files;
  const path client_path = directory / fmt::format("{}.pem", kClientName);
  if (!keeps_credentials || !has_role(client_path, Role::kAdmin)) {
    ASSIGN_OR_RETURN(const auto client,
                     rpc::issue_credentials(authority, kClientName, Role::kAdmin));
    for (const path& file_path : {credentials_directory / client_path.filename(), client_path}) {
      files.add_file(file_path, rpc::format_credentials(client), kPrivateFileMode);
    }
  }
  ASSIGN_OR_RETURN(const auto previous_changes, read_pending_changes(directory / kPendingFileName));
  std::string pending_changes;
  std::vector<NodeFiles> changes;
  for (const InventoryNode& node : inventory.nodes) {
    const path host_directory = directory / "hosts" / node.address.host;
    const path config_path = host_directory / (node.name + ".toml");
    const path credentials_path = host_directory / (node.name + ".pem");
    std::string config = format_toml(node.settings);
    const bool has_credentials = keeps_credentials && is_present(credentials_path);
    const bool is_new = !has_credentials || previous_changes.contains("new " + node.name);
    const std::string previous_config = read_file(config_path).value_or("");
    const bool is_valid =
        has_credentials && has_role(credentials_path, get_credential_role(node.role));
    if (is_valid && previous_config == config && !is_new &&
        !previous_changes.contains("changed " + node.name)) {
      continue;
    }
    if (!is_valid || needs_new_certificate(node, previous_config)) {
      RETURN_IF_ERROR(add_credentials(files, authority, node, credentials_path));
    }
    if (node.find_text("api_address") != nullptr) {
      RETURN_IF_ERROR(add_tokens(files, credentials_directory, host_directory));
    }
    files.add_file(config_path, std::move(config), 0644);
    changes.push_back({&node, config_path, is_new});
    pending_changes += fmt::format("{} {}\n", is_new ? "new" : "changed", node.name);
  }
  if (keeps_credentials && !changes.empty()) {
    RETURN_IF_ERROR(write_file(directory / kPendingFileName, pending_changes));
  }
  RETURN_IF_ERROR(files.write_files(directory));
  return changes;
}

Status write_client_config(const path& directory, const Inventory& inventory) {
  return write_toml_file(directory / kClientFileName,
                         {{"metadata_addresses", inventory.metadata_addresses},
                          {"credentials", fmt::format("{}.pem", kClientName)}});
}

// Metadata nodes that are all new would form a second cluster.
Status check_metadata_addresses(const path& directory, const Inventory& inventory) {
  ASSIGN_OR_RETURN(const ClusterAccess access,
                   load_toml_file(directory / kClientFileName, read_cluster_access));
  std::vector<std::string> addresses;
  std::ranges::transform(access.metadata_addresses, std::back_inserter(addresses), format_address);
  if (std::ranges::find_first_of(addresses, inventory.metadata_addresses) == addresses.end()) {
    return make_error(
        ErrorCode::kConflict,
        "the inventory has the metadata nodes [{}], but the cluster in {} has [{}]: one must stay",
        fmt::join(inventory.metadata_addresses, ", "), directory.string(),
        fmt::join(addresses, ", "));
  }
  return {};
}

// Whichever of the initial metadata nodes leads first creates the shards.
Status check_shard_counts(const Inventory& inventory) {
  const auto find_count = [](const InventoryNode& node) {
    const auto entry =
        std::ranges::find(node.settings, "shard_count", &TomlEntries::value_type::first);
    return entry == node.settings.end() ? std::nullopt : std::optional(entry->second);
  };
  const auto first = std::ranges::find_if(
      inventory.nodes, [&](const InventoryNode& node) { return find_count(node).has_value(); });
  for (const InventoryNode& node : inventory.nodes) {
    if (first != inventory.nodes.end() && find_count(node) != find_count(*first) &&
        std::ranges::count(inventory.metadata_addresses, format_address(node.address)) != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: expected the same shard_count as at {}, because any metadata node may "
                        "create the shards",
                        node.location, first->location);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<NodeFiles>> create_deployment(const path& directory,
                                                 const Inventory& inventory) {
  if (is_present(directory / kClientFileName)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} already holds a cluster: add nodes with 'caldera cluster join'",
                      directory.string());
  }
  RETURN_IF_ERROR(check_shard_counts(inventory));
  RETURN_IF_ERROR(create_credential_files(directory / kCredentialsDirectoryName, {}));
  ASSIGN_OR_RETURN(auto changes, write_node_files(directory, inventory, false));
  RETURN_IF_ERROR(create_formation_marker(directory / kClientFileName));
  RETURN_IF_ERROR(write_client_config(directory, inventory));
  return changes;
}

Result<std::vector<NodeFiles>> update_deployment(
    const path& directory, const Inventory& inventory,
    const std::function<Status(const std::vector<NodeFiles>&)>& report_changes) {
  if (!is_present(directory / kClientFileName)) {
    return make_error(ErrorCode::kNotFound,
                      "{} holds no cluster: create one with 'caldera cluster init'",
                      directory.string());
  }
  RETURN_IF_ERROR(check_metadata_addresses(directory, inventory));
  ASSIGN_OR_RETURN(auto changes, write_node_files(directory, inventory, true));
  RETURN_IF_ERROR(write_client_config(directory, inventory));
  if (report_changes) {
    RETURN_IF_ERROR(report_changes(changes));
  }
  if (const path pending_path = directory / kPendingFileName;
      unlink(pending_path.c_str()) != 0 && errno != ENOENT) {
    return make_file_error("delete", pending_path);
  }
  return changes;
}

}  // namespace caldera::cli
