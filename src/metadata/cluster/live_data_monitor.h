#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Until it is cancelled, updates `live_bytes` from all shards in an outage, below the high
// watermark, and from half of the live limit. No shard can tell by itself how much spare space the
// cluster has. Run it while this replica leads.
Task<> monitor_live_data(ClusterContext context, uint64_t& live_bytes);

}  // namespace caldera
