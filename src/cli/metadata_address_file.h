#pragma once

#include <filesystem>

#include "cli/config/node_config.h"

namespace caldera::cli {

// Makes the MetadataAddressStore use a file in systemd's STATE_DIRECTORY, or else next to
// `config_path`. The file exists only once the cluster group has an address that `node` does not
// list, and applies only while that list is unchanged.
void enable_metadata_address_file(const std::filesystem::path& config_path, const NodeConfig& node);

}  // namespace caldera::cli
