// The leader's check of a commit that may have been delayed since its fragments were stored.
#pragma once

#include <optional>

#include "protocol/cluster_client.h"
#include "protocol/commit_message.h"

namespace caldera {

// The repair of a replaced disk, or of a down node that is drained, starts at once and omits
// uncommitted objects. Returns a copy of `request` in which each map with new data on such a node
// has epoch 0, so that every release answers it with FENCED. Returns nullopt if there is no such
// map.
std::optional<Buffer> fence_maps_on_lost_disks(const ClusterClient& cluster,
                                               const CommitView& request);

}  // namespace caldera
