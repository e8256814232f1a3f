#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Until it is cancelled, updates `live_bytes` and `uncounted_bytes` from all shards in an outage,
// below the high watermark, and from half of the live limit or of the capacity of unequal racks. No
// shard can tell by itself how much spare space the cluster has. Run it while this replica leads.
Task<> monitor_live_data(ClusterContext context, uint64_t& live_bytes, uint64_t& uncounted_bytes);

}  // namespace caldera
