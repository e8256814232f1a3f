// Divides the address space of a map into lookups with a bounded number of entries.
#pragma once

#include <vector>

#include "blockmap/overlay.h"
#include "protocol/cluster_client.h"

namespace caldera {

// Returns intervals that partition [0, `block_count`), not in address order. The state of `map` and
// its ancestors affects only their sizes, which are minimal if it is not loaded by `deadline`.
Task<std::vector<BlockInterval>> plan_scan_steps(ClusterClient& cluster, ShardId shard, MapId map,
                                                 uint64_t block_count, Instant deadline);

}  // namespace caldera
