#pragma once

#include "metadata/shard/shard_state.h"

namespace caldera {

// Visits the chunk tables of a shard one at a time. The shard may change between the steps.
class ChunkSweep {
 public:
  // Returns nullptr after the last table. The result is valid until `state` changes.
  const ChunkTable* take_next_table(const ShardState& state) {
    const auto position = state.maps.lower_bound(map_);
    if (position == state.maps.end()) {
      return nullptr;
    }
    const MapState& map = *position->second;
    const auto range = map.ranges.lower_bound(map.id == map_ ? range_index_ : 0);
    const bool is_range = range != map.ranges.end();
    map_ = is_range ? map.id : map.id + 1;
    range_index_ = is_range ? range->first + 1 : 0;
    return is_range ? &range->second->chunks : &map.tail_chunks;
  }

 private:
  // The next table. The tail chunks of a map follow its ranges.
  MapId map_;
  uint64_t range_index_ = 0;
};

}  // namespace caldera
