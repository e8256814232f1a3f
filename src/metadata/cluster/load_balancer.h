#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Samples the requests of each open volume, and carries out the plans of balance_planner.h. Runs on
// the leader until it is cancelled.
Task<> balance_load(ClusterContext context);

}  // namespace caldera
