// Decides when a metadata node may rewrite its damaged disk.
#pragma once

#include "protocol/cluster_client.h"

namespace caldera {

// Resumes once each group that has a replica at `address` has a quorum. The replicas there must
// acknowledge nothing meanwhile, so that the quorum holds every committed entry without them.
Task<> wait_until_groups_available(ClusterClient& cluster, Address address);

}  // namespace caldera
