// Moves volumes between shards, and removes shards.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "management/context.h"

namespace caldera::management {

// Accepts "N" and "shard-N".
Result<ShardId> parse_shard_name(std::string_view text);

// Returns when the volumes are in `shard`. The cluster finishes each batch that it has recorded.
// With `is_pinned`, the balancer leaves them there.
Task<Status> move_volumes_to_shard(Context context, std::vector<std::string> names, ShardId shard,
                                   bool is_pinned);

// Records the removal, which the cluster then carries out. See proto::RemoveShardRequest.
Task<Status> remove_shard(Context context, ShardId shard);

// Returns once the removed `shard` has no volume and no map.
Task<Status> wait_until_shard_empty(Context context, ShardId shard);

// An operation that visits the shards one by one could miss a volume that moves meanwhile, or see
// it twice. This repeats `read_shards` until no move has overlapped it.
Task<Status> read_between_moves(Context context, std::function<Task<Status>()> read_shards);

// The same for an operation that must run once. It holds the moves meanwhile. If one has overlapped
// it nevertheless, it fails with kConflict and a message that ends with `advice`. An empty
// `advice` states that the operation detects an overlap itself.
Task<Status> run_with_moves_held(Context context, Task<Status> operation, std::string advice);

}  // namespace caldera::management
