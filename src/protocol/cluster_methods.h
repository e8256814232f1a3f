#pragma once

#include "protocol/cluster.pb.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::GetClusterViewRequest, proto::ClusterView> kGetClusterView{
    300, "get_cluster_view"};
inline constexpr rpc::Method<proto::RegisterStorageNodeRequest, proto::RegisterStorageNodeResponse>
    kRegisterStorageNode{301, "register_storage_node"};
inline constexpr rpc::Method<proto::StorageHeartbeatRequest, proto::Empty> kStorageHeartbeat{
    302, "storage_heartbeat"};
inline constexpr rpc::Method<proto::ServiceHeartbeatRequest, proto::Empty> kServiceHeartbeat{
    303, "service_heartbeat"};

}  // namespace caldera::methods
