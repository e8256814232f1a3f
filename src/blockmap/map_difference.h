// Compares two views of block maps without reading any data.
#pragma once

#include <vector>

#include "blockmap/map_view.h"

namespace caldera {

struct ComparedExtent {
  uint64_t first_block = 0;
  uint64_t end_block = 0;
  bool is_changed = false;  // If false, both views have the same bytes.
  bool is_zero = false;     // The target has no data there.
};

// Returns consecutive extents that cover [first_block, end_block), which must have fewer than 2^32
// blocks. A block is unchanged if it is zero in both views, or if both show the same write. The
// views may belong to any maps. A null `base` stands for an empty volume.
Task<Result<std::vector<ComparedExtent>>> compare_views(MapView* base, MapView& target,
                                                        uint64_t first_block, uint64_t end_block);

// Returns the parts of `locations` that are inherited and differ from `base`, including kZero ones.
// `locations` is the result of one lookup. A null `base` stands for an empty volume.
Task<Result<LocationList>> find_inherited_changes(MapView* base, const LocationList& locations);

}  // namespace caldera
