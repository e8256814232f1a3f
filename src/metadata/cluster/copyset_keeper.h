#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Logs the copysets that writers have adapted to the active nodes, so that the next change of the
// membership starts from those. Runs on the leader until it is cancelled.
Task<> store_copysets(ClusterContext context);

}  // namespace caldera
