#pragma once

#include "simulation/workload_context.h"

namespace caldera::simulation {

// Puts a random storage node into maintenance, and drains it completely, sometimes after a
// cancelled drain and a rebalance. If the layout forbids the drain, it expects a refusal instead.
// Faults may make the cluster refuse the maintenance, but may only delay the drain.
Task<Status> operate_storage_node(WorkloadContext& context);

}  // namespace caldera::simulation
