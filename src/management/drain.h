// Takes nodes out of the cluster. The operations that change something return the selected names.
#pragma once

#include <functional>

#include "management/node_selection.h"
#include "protocol/cluster_management.pb.h"
#include "protocol/node_usage.h"

namespace caldera::management {

// Starts to move all fragments off storage nodes, and to rebuild those of the nodes that are down.
// kConflict: the remaining nodes lack the hosts, the racks or the space for them.
Task<Result<std::vector<std::string>>> start_drain(Context context, NodeSelection selection);

// Makes draining nodes active again. kConflict: one has lost all its fragments, and is retired.
Task<Result<std::vector<std::string>>> cancel_drain(Context context, NodeSelection selection);

// Covers every disk that has had the name.
struct DrainProgress {
  std::string name;
  NodeState state = NodeState::kDraining;
  uint64_t fragment_count = 0;  // Those that maps still reference.
  bool has_retained_sources = false;
};

// Returns the nodes that are draining or retired.
Task<Result<std::vector<DrainProgress>>> list_drains(Context context);
std::vector<DrainProgress> make_drain_list(const proto::Membership& membership,
                                           const NodeUsage& usage);

// Returns once no shard needs the draining nodes `names`, and they are retired in every shard.
// Until then, it passes the number of their referenced fragments to `report_progress`, if set.
Task<Status> wait_until_drained(Context context, std::vector<std::string> names,
                                std::function<void(uint64_t)> report_progress = nullptr);

// Forgets gateways, workers and retired storage nodes that were stopped permanently. kConflict: one
// is still running after a few seconds, or is a storage node that is not retired. A draining node
// that holds nothing but retained sources counts as retired.
Task<Result<std::vector<std::string>>> remove_nodes(Context context, NodeSelection selection);

// The same, after check_no_volume_attached(), and without that exception.
Task<Result<std::vector<std::string>>> remove_unused_nodes(Context context,
                                                           NodeSelection selection);

}  // namespace caldera::management
