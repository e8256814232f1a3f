#pragma once

#include "protocol/cluster_management.pb.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::FindVolumesRequest, proto::FindVolumesResponse> kFindVolumes{
    304};
inline constexpr rpc::Method<proto::ChangeVolumesRequest, proto::Empty> kChangeVolumes{305};
inline constexpr rpc::Method<proto::GetMembershipRequest, proto::Membership> kGetMembership{306};
inline constexpr rpc::Method<proto::DrainNodesRequest, proto::Empty> kDrainNodes{307};
inline constexpr rpc::Method<proto::RemoveNodesRequest, proto::Empty> kRemoveNodes{308};
// Also removes the draining nodes that are down and hold nothing but retained sources.
inline constexpr rpc::Method<proto::RemoveNodesRequest, proto::Empty> kRemoveNodesWithSources{353};
inline constexpr rpc::Method<proto::CancelDrainRequest, proto::Empty> kCancelDrain{320};
inline constexpr rpc::Method<proto::SetMaintenanceRequest, proto::Empty> kSetMaintenance{321};
inline constexpr rpc::Method<proto::SetRebalanceRequest, proto::Empty> kSetRebalance{322};
inline constexpr rpc::Method<proto::SetGroupLayoutsRequest, proto::Empty> kSetGroupLayouts{309};
inline constexpr rpc::Method<proto::SettleGroupRequest, proto::Empty> kSettleGroup{340};
inline constexpr rpc::Method<proto::AnnounceLeaderRequest, proto::Empty> kAnnounceLeader{323};
inline constexpr rpc::Method<proto::GetGroupHealthRequest, proto::GroupHealth> kGetGroupHealth{310};
inline constexpr rpc::Method<rpc::proto::RevocationList, proto::Empty> kRevokeCredentials{370};
inline constexpr rpc::Method<proto::ActivateFormatRequest, proto::Empty> kActivateClusterFormat{
    390};
inline constexpr rpc::Method<proto::ActivateFormatRequest, proto::Empty> kActivateShardFormat{391};

}  // namespace caldera::methods
