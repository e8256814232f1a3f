#pragma once

#include "metadata/cluster/membership_monitor.h"
#include "metadata/cluster/node_registry.h"
#include "protocol/cluster.pb.h"

namespace caldera {

// Returns the response to a heartbeat of `service`. A gateway's peers are the members of its group
// that follow it in the order of names, which tend to serve the same shards.
proto::ServiceHeartbeatResponse list_gateway_peers(const NodeRegistry& nodes,
                                                   const MembershipMonitor& monitor,
                                                   const proto::ServiceHeartbeatRequest& service);

}  // namespace caldera
