// The directory with the credentials and configuration files of a cluster on several hosts:
//
//   hosts/HOST/NAME.toml, NAME.pem   To copy to HOST.
//   client.toml, admin.pem           For client commands. client.toml marks a complete directory.
//   credentials/                     The certificate authority and the tokens of the API.
//   pending-changes                  The nodes that an unfinished update has not reported yet.
#pragma once

#include <functional>

#include "cli/deployment/inventory.h"

namespace caldera::cli {

struct NodeFiles {
  const InventoryNode* node;
  std::filesystem::path config_path;
  bool is_new;  // Otherwise only its configuration changed.
};

// Creates a new certificate authority, and the files of every node. kAlreadyExists: `directory`
// holds a cluster.
Result<std::vector<NodeFiles>> create_deployment(const std::filesystem::path& directory,
                                                 const Inventory& inventory);

// Writes and returns the files that are missing or outdated, and keeps all existing credentials.
// It passes them to `report_changes`, if set. After a failure, the next call includes them again.
// kNotFound: `directory` holds no cluster.
Result<std::vector<NodeFiles>> update_deployment(
    const std::filesystem::path& directory, const Inventory& inventory,
    const std::function<Status(const std::vector<NodeFiles>&)>& report_changes = nullptr);

}  // namespace caldera::cli
