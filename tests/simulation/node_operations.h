#pragma once

#include "simulation/workload_context.h"

namespace caldera::simulation {

// Puts a random storage node into maintenance, and drains it. It either waits for the end of the
// drain, or cancels it and rebalances. Faults may make the cluster refuse any of these steps.
Task<Status> operate_storage_node(WorkloadContext& context);

}  // namespace caldera::simulation
