#pragma once

#include <span>
#include <vector>

#include "protocol/map_types.h"

namespace caldera {

// Returns the parts of `entries` that some version in `retained_versions` shows, in run order (see
// RunWriter). `entries` may overlap and be in any order. `retained_versions` is ascending, and its
// last element is not below any entry's version.
//
// Each version is raised to the first retained version at or above it, which no retained version
// can distinguish. Neighbouring kZero or kChunk entries that then continue each other are joined.
// A kZero entry is omitted if the next older entry of its blocks is also kZero.
std::vector<MapEntry> flatten_entries(std::vector<MapEntry> entries,
                                      std::span<const Version> retained_versions);

}  // namespace caldera
