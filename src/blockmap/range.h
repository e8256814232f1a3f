#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "protocol/map_types.h"

namespace caldera {

// See proto::PinnedSegment.
struct PinnedSegment {
  Segment segment;
  Version version;
};

// The runs and the chunk table of one address range of a map, as of one moment.
struct Range {
  ShardId shard;
  std::vector<Run> runs;  // Oldest first.
  boost::container::flat_map<ObjectId, Chunk> chunks;
  std::vector<PinnedSegment> pinned_segments;
  uint64_t edit_count = 0;  // See proto::Range.

  // Both fail with kCorrupt if `id` is absent: a lookup never falls back to an older entry.
  Result<const Chunk*> get_chunk(ObjectId id) const;
  Result<const Segment*> get_segment(ObjectId id) const;

  size_t estimate_memory_bytes() const;
};

Result<Range> parse_range(ShardId shard, const proto::Range& message);

}  // namespace caldera
