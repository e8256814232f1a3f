#pragma once

#include "metadata/cluster/cluster_context.h"
#include "protocol/node_usage.h"

namespace caldera {

// Fails unless every shard answers.
Task<Result<NodeUsage>> load_node_usage(const ClusterContext& context, bool ignores_sources);

// Until it is cancelled, makes every shard reject new references to the retired nodes, and retires
// each draining node, and then its previous disks, once no shard needs any of them. Run it while
// this replica leads.
Task<> retire_nodes_in_shards(ClusterContext context);

// Fails with kConflict if a shard needs a previous disk of one of the retired nodes among `names`.
Task<Status> check_previous_disks_unneeded(ClusterContext context, NodeRegistry::NameList names,
                                           bool ignores_sources);

// Retires the draining nodes among `names` that are down and hold nothing but retained sources.
// Fails with kConflict, and retires none, if `names` has any other storage node that is not
// retired.
Task<Status> retire_stopped_nodes(ClusterContext context, NodeRegistry::NameList names);

}  // namespace caldera
