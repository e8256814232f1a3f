#pragma once

#include <vector>

#include "cli/config/toml_file.h"

namespace caldera::cli {

// The keys that every configuration file has. A client's file has no others.
struct ClusterAccess {
  std::vector<Address> metadata_addresses;
  std::filesystem::path credentials_path;
};

inline ClusterAccess read_cluster_access(TomlReader& reader) {
  return {.metadata_addresses = reader.get_tcp_addresses("metadata_addresses"),
          .credentials_path = reader.get_file_path("credentials")};
}

}  // namespace caldera::cli
