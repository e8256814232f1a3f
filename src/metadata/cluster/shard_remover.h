#pragma once

#include <span>
#include <string>
#include <vector>

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Returns the shards that are not removed.
std::vector<ShardId> list_active_shards(const ClusterState& state);

// Moves at most kMaxMovedVolumeCount volumes, which the balancer may move again. Fails if one is
// pinned in a shard that is not removed. After an error the move may still finish.
Task<Status> request_move(const ClusterContext& context, std::span<const std::string> names,
                          ShardId destination);

// Empties the removed shards. Runs on the leader until it is cancelled.
Task<> empty_removed_shards(ClusterContext context);

}  // namespace caldera
