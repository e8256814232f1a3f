#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>

#include "base/buffer.h"
#include "protocol/map_types.h"

namespace caldera {

class MapView;

// A map entry with everything that is needed to read its blocks. It stays valid when the map
// changes, although its object may then be deleted.
struct Location {
  MapEntry entry;
  ShardId shard;
  uint32_t ancestor_depth = 0;  // 0 for an entry of the map that was read, 1 for its parent's, ...
  MapView* view = nullptr;      // Of that map. It lives as long as the view that was read.
  Buffer data;                  // For kJournal, if the block is in the write buffer.
  std::shared_ptr<const Segment> segment;  // For kJournal, if it is not.
  std::shared_ptr<const Chunk> chunk;      // For kChunk.
};

using LocationList = boost::container::small_vector<Location, 1>;

}  // namespace caldera
