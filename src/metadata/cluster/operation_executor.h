#pragma once

#include "metadata/cluster/cluster_context.h"
#include "metadata/recovery/witness_wait.h"

namespace caldera {

// Carries out the recorded volume operations in the shards, and records their outcomes, until it is
// cancelled. Run it while this replica leads.
//
// Any step may be repeated by the next leader, or arrive late from the previous one. So a creation
// is undone only after the decision is in the log, its identifiers are tombstoned before its parent
// is unpinned, and a deletion or a rename carries the operation's request identifier.
Task<> execute_volume_operations(ClusterContext context);

}  // namespace caldera
