// The list of a cluster's nodes, with one line `NAME ROLE HOST:PORT [KEY=VALUE]...` for each.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/config/toml_file.h"
#include "management/nodes.h"

namespace caldera::cli {

// The name of the clients' credentials, which no node may have.
inline constexpr std::string_view kClientName = "admin";

struct InventoryNode {
  std::string location;  // "FILE:LINE".
  std::string name;
  management::NodeRole role = management::NodeRole::kStorage;
  Address address;
  TomlEntries settings;  // The whole configuration file, which its role accepts.

  // For storage and metadata nodes.
  std::string host;
  std::string rack;
  std::filesystem::path disk_path;

  // Returns nullptr if `settings` has no string for `key`.
  const std::string* find_text(std::string_view key) const;
};

struct Inventory {
  std::vector<InventoryNode> nodes;
  std::vector<std::string> metadata_addresses;  // Of the first 7, which form a new cluster.
};

// Fails with kInvalidArgument, and names the line, if a node's configuration would be invalid, or
// if two nodes share a name, an address or a disk.
Result<Inventory> load_inventory(const std::filesystem::path& path);

}  // namespace caldera::cli
