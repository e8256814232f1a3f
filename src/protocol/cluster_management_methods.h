#pragma once

#include "protocol/cluster_management.pb.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::FindVolumesRequest, proto::FindVolumesResponse> kFindVolumes{
    304, "find_volumes"};
inline constexpr rpc::Method<proto::ChangeVolumesRequest, proto::Empty> kChangeVolumes{
    305, "change_volumes"};
inline constexpr rpc::Method<proto::GetMembershipRequest, proto::Membership> kGetMembership{
    306, "get_membership"};
inline constexpr rpc::Method<proto::DrainNodesRequest, proto::Empty> kDrainNodes{307,
                                                                                 "drain_nodes"};
inline constexpr rpc::Method<proto::RemoveNodesRequest, proto::Empty> kRemoveNodes{308,
                                                                                   "remove_nodes"};
inline constexpr rpc::Method<proto::CancelDrainRequest, proto::Empty> kCancelDrain{320,
                                                                                   "cancel_drain"};
inline constexpr rpc::Method<proto::SetMaintenanceRequest, proto::Empty> kSetMaintenance{
    321, "set_maintenance"};
inline constexpr rpc::Method<proto::SetRebalanceRequest, proto::Empty> kSetRebalance{
    322, "set_rebalance"};
inline constexpr rpc::Method<proto::SetGroupLayoutsRequest, proto::Empty> kSetGroupLayouts{
    309, "set_group_layouts"};
inline constexpr rpc::Method<proto::SettleGroupRequest, proto::Empty> kSettleGroup{340,
                                                                                   "settle_group"};
inline constexpr rpc::Method<proto::GetGroupHealthRequest, proto::GroupHealth> kGetGroupHealth{
    310, "get_group_health"};

}  // namespace caldera::methods
