#pragma once

#include <functional>
#include <map>

#include "metadata/shard/gateway_links.h"
#include "protocol/cluster_client.h"
#include "raft/group.h"

namespace caldera {

// Makes the replicas of one metadata process follow the layouts in the cluster view. It opens the
// replicas that arrive and discards those that have left. Where this process leads, it also changes
// the members, and transfers leadership to the preferred leader, or to one that most gateways
// reach.
//
// A stale view is harmless, because each group's log records the newest layout version. A view may
// also be that of another cluster, so only a group itself decides that a replica has left.
class ReplicaSupervisor {
 public:
  struct Groups {
    // Returns nullptr if this process has not opened the group. Group 0 is always open.
    std::function<raft::Group*(ShardId)> find_group;
    std::function<Status(ShardId)> open_shard;
    std::function<GatewayLinks::Summary(ShardId)> summarize_gateway_links;
    std::function<std::string()> get_cluster_uuid;  // Of this process's replica of group 0.
  };

  ReplicaSupervisor(ClusterClient& cluster, Address address, Duration leader_return_delay,
                    Groups groups)
      : cluster_(cluster),
        address_(std::move(address)),
        leader_return_delay_(leader_return_delay),
        groups_(std::move(groups)) {}

  // Runs until it is cancelled, or a replica cannot be opened.
  Task<Status> run();

  // Transfers the leadership of each group that this process leads to another voter, if possible.
  Task<> transfer_all_leadership();

 private:
  bool is_view_foreign() const;
  Task<Status> follow_layout(const proto::GroupLayout& layout);
  Task<> settle_group(raft::Group& group, ShardId id, raft::MembershipTarget target);
  Task<> place_leader(raft::Group& group, ShardId id, std::vector<Address> voters);

  ClusterClient& cluster_;
  Address address_;
  Duration leader_return_delay_;
  Groups groups_;
  // For each group that this process leads: since when its preferred leader has been suitable.
  std::map<ShardId, Instant> preferred_leader_times_;
};

}  // namespace caldera
