#pragma once

#include "metadata/cluster/node_registry.h"

namespace caldera {

// Fail with kNoSpace if the registration would let the cluster view or the membership outgrow a
// message. A known node that does not enlarge its record always passes.
Status check_registry_capacity(const NodeRegistry& registry,
                               const proto::RegisterStorageNodeRequest& request);
Status check_registry_capacity(const NodeRegistry& registry,
                               const proto::ServiceHeartbeatRequest& request);

}  // namespace caldera
