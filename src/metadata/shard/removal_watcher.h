#pragma once

#include "metadata/shard/shard_replica.h"
#include "protocol/cluster_client.h"

namespace caldera {

// Cancels the flattenings that only the removal of a shard needed, once that shard has been added
// again. Runs on a leader until it is cancelled. The arguments must outlive it.
Task<> watch_shard_removals(ShardReplica& replica, ClusterClient& cluster);

}  // namespace caldera
