#pragma once

#include "metadata/shard/shard_state.h"
#include "protocol/cluster_client.h"

namespace caldera {

// Yields after each `page_size` objects, so the totals may span several commands. It examines
// single chunks only if one can be degraded.
Task<proto::ShardStatistics> collect_statistics(const ShardState& state,
                                                const ClusterClient& cluster,
                                                const proto::GetShardStatisticsRequest& request,
                                                size_t page_size);

}  // namespace caldera
