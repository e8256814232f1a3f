#include "metadata/cluster/leader_announcer.h"

#include <set>
#include <string>

#include "protocol/cluster_management_methods.h"
#include "protocol/group_layout.h"

namespace caldera {
namespace {

Task<> send_announcement(const ClusterContext& context, const ClusterHistory& history, Address node,
                         Address leader) {
  proto::AnnounceLeaderRequest request;
  request.set_leader_address(format_address(leader));
  request.set_generation(raft::get_generation(context.group.get_term()));
  request.set_is_unconfirmed(!history.check_current());
  std::ignore = co_await context.cluster.get_rpc().call(node, methods::kAnnounceLeader, request, {},
                                                        {.timeout = context.options.node_timeout});
}

// After a recovery, a shard's layout may name nodes that have not registered.
std::set<std::string> list_metadata_addresses(const ClusterState& state) {
  std::set<std::string> addresses;
  for (const auto& [key, service] : state.nodes.get_services()) {
    if (service.role() == proto::ServiceHeartbeatRequest::ROLE_METADATA) {
      addresses.insert(service.raft_address());
    }
  }
  for (const proto::GroupLayout& layout : state.shards) {
    addresses.insert(layout.replica_addresses().begin(), layout.replica_addresses().end());
  }
  return addresses;
}

}  // namespace

Task<> announce_leadership(ClusterContext context, const ClusterHistory& history) {
  TaskScope announcements;
  while (true) {
    const ClusterState& state = context.get_state();
    const std::optional<Address> leader = context.group.get_status().leader;
    for (const std::string& address : list_metadata_addresses(state)) {
      if (leader && !has_replica_at(state.cluster_group, address)) {
        if (const Result<Address> node = parse_address(address)) {
          announcements.spawn(send_announcement(context, history, *node, *leader));
        }
      }
    }
    co_await sleep_for(context.options.node_timeout);
  }
}

}  // namespace caldera
