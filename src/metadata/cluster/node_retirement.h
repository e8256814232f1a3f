#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Until it is cancelled, makes every shard reject new references to the retired nodes, and retires
// each draining node once no shard references it. Run it while this replica leads.
Task<> retire_nodes_in_shards(ClusterContext context);

// A replaced disk is never read again, though it may be intact and merely not mounted. Fails with
// kConflict if maps would reference replaced disks of more than 3 hosts once `node` is replaced.
Task<Status> check_replacement_keeps_data(ClusterContext context, NodeId node);

}  // namespace caldera
