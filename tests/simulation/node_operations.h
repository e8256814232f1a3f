#pragma once

#include "simulation/workload_context.h"

namespace caldera::simulation {

// Puts a random storage node into maintenance, and drains it completely, sometimes after a
// cancelled drain and a rebalance. If the layout forbids the drain, it expects a refusal instead.
// Faults may make the cluster refuse the maintenance, but may only delay the drain.
Task<Status> operate_storage_node(WorkloadContext& context);

// Fails with kConflict if a map references a retired disk. Format version 1 retires a replaced disk
// before its fragments are rebuilt, so it may be referenced unless it belongs to `drained_name`.
Task<Status> check_retired_nodes_are_unreferenced(Cluster& cluster, std::string drained_name);

}  // namespace caldera::simulation
