#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Until it is cancelled, ends each rebalance once its nodes are balanced and no chunk is exposed to
// a rack failure, or once it makes no progress. Run it while this replica leads.
Task<> supervise_rebalances(ClusterContext context);

}  // namespace caldera
