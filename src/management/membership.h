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
// down and as reconciling.
Task<Result<proto::Membership>> load_fresh_membership(Context context);

// Returns a request for a shard's figures under the liveness and the failure domains of
// `membership`.
proto::GetShardStatisticsRequest make_statistics_request(const proto::Membership& membership);

// Returns the response of every shard.
Task<Result<std::vector<proto::ShardStatistics>>> load_shard_statistics(
    Context context, proto::GetShardStatisticsRequest request);

proto::AssumedNodes make_assumed_nodes(std::span<const NodeInfo> nodes);

// Whether a request with `assumed` has failed with `error` because a concurrent command changed the
// nodes. Its checks must then be repeated.
Task<bool> has_outdated_assumptions(Context context, Error error, proto::AssumedNodes assumed);

// Returns the hosts that placement can use at once, with the active storage nodes or with those for
// which `is_included` holds.
RackSpread make_active_spread(std::span<const NodeInfo> nodes,
                              const std::function<bool(const NodeInfo&)>& is_included = {});

}  // namespace caldera::management
