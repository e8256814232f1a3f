// Decides when a metadata node may format its damaged disk.
#pragma once

#include "protocol/cluster_client.h"

namespace caldera {

// Resumes once each group that has a replica at `address` has a quorum. No process may listen
// there.
Task<> wait_until_groups_available(ClusterClient& cluster, Address address);

}  // namespace caldera
