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
inline constexpr rpc::Method<proto::DrainNodeRequest, proto::Empty> kDrainNode{307, "drain_node"};
inline constexpr rpc::Method<proto::RemoveServiceRequest, proto::Empty> kRemoveService{
    308, "remove_service"};
inline constexpr rpc::Method<proto::AddShardsRequest, proto::Empty> kAddShards{309, "add_shards"};
inline constexpr rpc::Method<proto::GetGroupHealthRequest, proto::GroupHealth> kGetGroupHealth{
    310, "get_group_health"};

}  // namespace caldera::methods
