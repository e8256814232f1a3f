// Repair sees a write only after its commit. The fragments of one that has waited may be gone by
// then, so they are verified before the acknowledgement.
#pragma once

#include "blockmap/location.h"
#include "protocol/cluster_client.h"

namespace caldera {

// Returns whether all 11 nodes of `written`, which names its segment or chunk, still return it.
Task<bool> has_all_fragments(ClusterClient& cluster, const Location& written, Duration timeout);

// Returns whether `current`, which is within the blocks of `written`, still has its bytes.
bool references_write(const Location& current, const Location& written);

}  // namespace caldera
