#pragma once

#include "metadata/cluster/cluster_history.h"

namespace caldera {

// Periodically sends this leader's address to the metadata nodes outside the cluster group. They
// redirect clients, and cannot find the group after a restart if it has left every node in their
// `metadata_addresses`. Run it while this replica leads.
Task<> announce_leadership(ClusterContext context, const ClusterHistory& history);

}  // namespace caldera
