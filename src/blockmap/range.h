#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "protocol/map_types.h"

namespace caldera {

// The runs and the chunk table of one address range of a map, as of one moment.
struct Range {
  ShardId shard;
  std::vector<Run> runs;  // Oldest first.
  boost::container::flat_map<ObjectId, Chunk> chunks;
  uint64_t edit_count = 0;  // See proto::Range.

  // Fails with kCorrupt if `id` is not in the table: a lookup never falls back to an older entry.
  Result<const Chunk*> get_chunk(ObjectId id) const;

  size_t estimate_memory_bytes() const;
};

Result<Range> parse_range(ShardId shard, const proto::Range& message);

}  // namespace caldera
