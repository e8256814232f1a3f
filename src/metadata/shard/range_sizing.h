// Sizes the ranges of a map by their content. A destage writes a chunk and a run for each range, so
// ranges should be wide. A compaction merges a whole range, so it should hold little. A volume
// therefore starts with wide ranges, and continues in a child map with narrower ones as they fill.
// See journal/range-sizes.md.
#pragma once

#include "metadata/shard/shard_options.h"
#include "metadata/shard/shard_replica.h"
#include "protocol/cluster_client.h"

namespace caldera {

// Clones get the ranges of their parent, whose content a flattening would copy.
Task<uint64_t> choose_initial_range_block_count(const ShardState& state, ClusterClient& cluster,
                                                const ShardOptions& options,
                                                const proto::CreateVolumesRequest& request);

// Call before `request` is proposed, so that a map that has a single range keeps a single one.
// Calls must not overlap, because a widening that applies after a larger one is a narrowing.
Task<> widen_single_ranges(ShardReplica& replica, const ShardOptions& options,
                           const proto::ResizeVolumesRequest& request);

// Runs on a leader until it is cancelled. The arguments must outlive it.
Task<> narrow_full_ranges(ShardReplica& replica, const ClusterClient& cluster,
                          const ShardOptions& options);

}  // namespace caldera
