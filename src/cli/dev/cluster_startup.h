#pragma once

#include "cli/dev/local_cluster.h"
#include "runtime/clock.h"

namespace caldera::cli {

// Creates a cluster with `options` in the absolute path `directory`, unless it holds one. Starts
// the nodes that are not running, and returns when the cluster accepts writes. If a node of a new
// cluster fails to start, the others are stopped.
Result<LocalCluster> bring_up_cluster(const std::filesystem::path& directory,
                                      const LocalClusterOptions& options, Duration timeout);

}  // namespace caldera::cli
