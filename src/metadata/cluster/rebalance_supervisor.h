#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Until it is cancelled, ends each rebalance once its nodes are balanced or it makes no progress.
// The shards plan the moves. Run it while this replica leads.
Task<> supervise_rebalances(ClusterContext context);

}  // namespace caldera
