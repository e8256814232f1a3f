// Decides which runs of a range are merged to keep lookups cheap.
#pragma once

#include <optional>

#include "metadata/shard/map_state.h"

namespace caldera {

// Returns the index from which the runs of `range` should be merged to bound their number, if they
// should. It is at least `first_unclaimed_index`.
std::optional<size_t> choose_merge_start(const RangeState& range, size_t first_unclaimed_index,
                                         size_t max_run_count);

}  // namespace caldera
