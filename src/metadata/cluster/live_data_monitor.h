#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Until it is cancelled, updates `live_bytes` from all shards during each outage. No shard can tell
// by itself whether the remaining nodes can hold all data. Run it while this replica leads.
Task<> monitor_live_data(ClusterContext context, uint64_t& live_bytes);

}  // namespace caldera
