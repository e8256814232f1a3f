#include "cli/deployment/deployment_directory.h"

#include <algorithm>

#include "cli/config/cluster_access.h"
#include "cli/credential_directory.h"
#include "cli/files.h"
#include "rpc/credentials.h"

namespace caldera::cli {
namespace {

using std::filesystem::path;

constexpr std::string_view kClientFileName = "client.toml";
constexpr std::string_view kCredentialsDirectoryName = "credentials";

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

Status add_credentials(FileSet& files, const rpc::Credentials& authority, const InventoryNode& node,
                       const path& file_path) {
  const auto credentials = rpc::issue_credentials(
      authority, node.name, get_credential_role(node.role), list_certificate_hosts(node));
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
  std::vector<NodeFiles> changes;
  for (const InventoryNode& node : inventory.nodes) {
    const path host_directory = directory / "hosts" / node.address.host;
    const path config_path = host_directory / (node.name + ".toml");
    const path credentials_path = host_directory / (node.name + ".pem");
    std::string config = format_toml(node.settings);
    const bool is_new = !keeps_credentials || !is_present(credentials_path);
    const std::string previous_config = read_file(config_path).value_or("");
    const bool is_valid = !is_new && has_role(credentials_path, get_credential_role(node.role));
    if (is_valid && previous_config == config) {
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

}  // namespace

Result<std::vector<NodeFiles>> create_deployment(const path& directory,
                                                 const Inventory& inventory) {
  if (is_present(directory / kClientFileName)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} already holds a cluster: add nodes with 'caldera cluster join'",
                      directory.string());
  }
  RETURN_IF_ERROR(create_credential_files(directory / kCredentialsDirectoryName, {}));
  ASSIGN_OR_RETURN(auto changes, write_node_files(directory, inventory, false));
  RETURN_IF_ERROR(write_client_config(directory, inventory));
  return changes;
}

Result<std::vector<NodeFiles>> update_deployment(const path& directory,
                                                 const Inventory& inventory) {
  if (!is_present(directory / kClientFileName)) {
    return make_error(ErrorCode::kNotFound,
                      "{} holds no cluster: create one with 'caldera cluster init'",
                      directory.string());
  }
  RETURN_IF_ERROR(check_metadata_addresses(directory, inventory));
  ASSIGN_OR_RETURN(auto changes, write_node_files(directory, inventory, true));
  RETURN_IF_ERROR(write_client_config(directory, inventory));
  return changes;
}

}  // namespace caldera::cli
