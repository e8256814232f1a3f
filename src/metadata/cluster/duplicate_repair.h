#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Repairs what a recovery by release 0.4.0 has left, once format version 5 is active. An older copy
// of a moved volume gets its own identifier, and one with an invalid name in the trash becomes a
// volume. Runs until cancelled.
Task<> repair_duplicate_volumes(ClusterContext context);

}  // namespace caldera
