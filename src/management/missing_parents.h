#pragma once

#include <set>
#include <utility>

#include "management/health.h"
#include "protocol/map_types.h"

namespace caldera::management {

// Returns the maps of clones whose parent version no longer exists, although no recovery has
// severed it. It assumes that `known_versions` exist.
Task<Result<std::set<std::pair<ShardId, MapId>>>> find_maps_with_missing_parent(
    Context context, std::set<MapReference> known_versions = {});

// Reports such maps. It sends no query if `reports` shows a pin for every parent, or if `status` is
// already unavailable.
Task<> assess_missing_parents(Context context, const ClusterReports& reports,
                              ClusterStatus& status);

}  // namespace caldera::management
