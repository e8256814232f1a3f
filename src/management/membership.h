// Loads the nodes of a cluster and their liveness.
#pragma once

#include <span>

#include "management/nodes.h"
#include "protocol/cluster_management.pb.h"
#include "protocol/rack_spread.h"
#include "protocol/volume.pb.h"

namespace caldera::management {

// If `membership` is from a new leader, waits a few seconds for that leader to hear from every node
// or to time it out. Returns the newest membership.
Task<proto::Membership> confirm_membership(Context context, proto::Membership membership,
                                           proto::GetMembershipRequest request = {});

// Includes confirm_membership().
Task<Result<proto::Membership>> load_membership(Context context,
                                                proto::GetMembershipRequest request = {});

// The same, without the other roles.
Task<Result<proto::Membership>> load_gateway_membership(Context context);

// Shard 0 stands for the cluster group.
Task<Result<proto::GroupHealth>> load_group_health(Context context, ShardId shard);

inline bool is_counted_in_quorums(const proto::GroupHealth::Voter& voter) {
  return voter.is_reachable() && !voter.is_recovering();
}

// A metadata node is up if it counts in the quorums of each of `groups` that it belongs to, or
// else if its heartbeats arrive. One that has never registered is named by its address, and one
// that is down and has no replica is omitted.
std::vector<NodeInfo> make_node_list(const proto::Membership& membership,
                                     std::span<const proto::GroupHealth> groups);

// Waits for the next heartbeat or the timeout of each storage node, so that none is up on the word
// of a process that had stopped before this call. Shortly before the deadline, the others count as
// down.
Task<Result<proto::Membership>> load_fresh_membership(Context context);

// Returns a request for a shard's figures under the liveness and the failure domains of
// `membership`.
proto::GetShardStatisticsRequest make_statistics_request(const proto::Membership& membership);

// Returns the hosts of the active storage nodes, or of those for which `is_included` holds.
RackSpread make_active_spread(std::span<const NodeInfo> nodes,
                              const std::function<bool(const NodeInfo&)>& is_included = {});

}  // namespace caldera::management
