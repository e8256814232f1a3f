#pragma once

#include "protocol/cluster.pb.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::GetClusterViewRequest, proto::ClusterView> kGetClusterView{300};
inline constexpr rpc::Method<proto::RegisterStorageNodeRequest, proto::RegisterStorageNodeResponse>
    kRegisterStorageNode{301};
inline constexpr rpc::Method<proto::StorageHeartbeatRequest, proto::Empty> kStorageHeartbeat{302};
inline constexpr rpc::Method<proto::ServiceHeartbeatRequest, proto::ServiceHeartbeatResponse>
    kServiceHeartbeat{303};

}  // namespace caldera::methods
