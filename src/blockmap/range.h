#pragma once

#include <vector>

#include "base/hash_map.h"
#include "protocol/map_types.h"

namespace caldera {

// The runs and the chunk table of one address range of a map, as of one moment.
struct Range {
  ShardId shard;
  std::vector<Run> runs;  // Oldest first.
  HashMap<ObjectId, Chunk> chunks;

  // Fails with kCorrupt if `id` is not in the table: a lookup never falls back to an older entry.
  Result<const Chunk*> get_chunk(ObjectId id) const;
};

Result<Range> parse_range(ShardId shard, const proto::Range& message);

}  // namespace caldera
