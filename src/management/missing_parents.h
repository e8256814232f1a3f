#pragma once

#include <set>
#include <utility>

#include "management/context.h"

namespace caldera::management {

// Returns the maps of clones whose parent version no longer exists, although no recovery has
// severed it.
Task<Result<std::set<std::pair<ShardId, MapId>>>> find_maps_with_missing_parent(Context context);

}  // namespace caldera::management
