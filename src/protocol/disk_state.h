// The method of disk_state.proto.
#pragma once

#include <span>

#include "protocol/cluster_client.h"
#include "protocol/disk_state.pb.h"

namespace caldera {
namespace methods {

inline constexpr rpc::Method<proto::GetDiskStateRequest, proto::DiskState> kGetDiskState{106};

}  // namespace methods

// Calls `nodes` concurrently. The result omits those that fail or take over 1 s, which includes all
// nodes before release 0.5.0.
Task<std::map<NodeId, proto::DiskState>> load_disk_states(ClusterClient& cluster,
                                                          std::span<const NodeId> nodes);

}  // namespace caldera
