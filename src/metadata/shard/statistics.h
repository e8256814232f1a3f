#pragma once

#include "metadata/shard/shard_state.h"
#include "protocol/cluster_client.h"

namespace caldera {

// Yields after each `page_size` objects, so the totals may span several commands. It examines
// single chunks only if one can be degraded, or their table has changed. It updates `domains`.
Task<proto::ShardStatistics> collect_statistics(const ShardState& state, ClusterClient& cluster,
                                                FailureDomainMap& domains,
                                                const proto::GetShardStatisticsRequest& request,
                                                size_t page_size);

}  // namespace caldera
