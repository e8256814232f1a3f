#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Until it is cancelled, makes every shard reject new references to the retired nodes, and retires
// each draining node once no shard references it. Run it while this replica leads.
Task<> retire_nodes_in_shards(ClusterContext context);

}  // namespace caldera
