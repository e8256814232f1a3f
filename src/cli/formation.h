// Nodes on blank disks cannot tell a new cluster from one whose disks are missing. So a marker file
// next to the client configuration says that the cluster is new, until it has formed.
#pragma once

#include <filesystem>

#include "management/context.h"

namespace caldera::cli {

Status create_formation_marker(const std::filesystem::path& config_path);

// Forms the cluster, and then deletes the marker if it exists.
Task<Status> form_cluster(management::Context context, std::filesystem::path config_path);

// Awaits `startup`, and meanwhile forms the cluster if the marker exists.
Task<Status> run_with_formation(management::Context context, std::filesystem::path config_path,
                                Task<Status> startup);

}  // namespace caldera::cli
