#pragma once

#include <functional>

#include "management/context.h"
#include "protocol/map_types.h"

namespace caldera::management {

struct MapVisitor {
  std::function<Status(const proto::MapRoot&)> visit_root = [](const auto&) { return Status(); };
  std::function<Task<>(const proto::MapRoot&, Chunk)> visit_chunk;
};

// Visits the root of each map of `shard`, and then each of its chunks. Several maps are
// visited concurrently. A chunk that is added or removed meanwhile may be missed.
Task<Status> walk_maps(Context context, ShardId shard, MapVisitor visitor);

}  // namespace caldera::management
