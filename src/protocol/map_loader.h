// Loads the parts of a map that may exceed one message, page by page.
#pragma once

#include "protocol/cluster_client.h"
#include "protocol/shard.pb.h"

namespace caldera {

// Returns the root as of some moment during the call, but with placements and an edit count that
// may be as old as the call's start. It may list an object twice, or one that has just left the
// tail. The tail, and the version in the header, end at `max_version` if that is in the tail.
Task<Result<proto::MapRoot>> load_map_root(ClusterClient& cluster, ShardId shard,
                                           proto::LoadMapRequest request, RetryOptions options = {},
                                           Version max_version = Version(UINT64_MAX));

// Returns the header and the whole range, as of one moment during the call.
Task<Result<proto::LoadRangeResponse>> load_map_range(ClusterClient& cluster, ShardId shard,
                                                      proto::LoadRangeRequest request,
                                                      RetryOptions options = {});

}  // namespace caldera
