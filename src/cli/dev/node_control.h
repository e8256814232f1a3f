// Starts and stops the processes of a local cluster. The caller has locked its directory.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "cli/dev/local_cluster.h"
#include "os/process.h"

namespace caldera::cli {

struct StartedNode {
  LocalNode node;
  ProcessHandle process;
};

// Returns nullopt if the node is not running. A stopped process (SIGSTOP) counts as running.
std::optional<pid_t> find_node_pid(const LocalNode& node);

// Fails with kNoSpace if the file system cannot hold the missing disk files of `nodes`.
Status check_free_space(const LocalCluster& cluster, std::span<const LocalNode> nodes);

// Starts those of `nodes` that are not running, and returns them once they listen. A node that is
// still starting after `timeout` is returned too.
Result<std::vector<StartedNode>> start_nodes(std::span<const LocalNode> nodes, Duration timeout);

// Fails, with the end of its log, if one of `nodes` has exited.
Status check_nodes_running(std::span<const StartedNode> nodes);

// Ends all processes of `cluster`, and returns their count once they have exited.
Result<size_t> stop_nodes(const LocalCluster& cluster);

}  // namespace caldera::cli
