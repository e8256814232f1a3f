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

// A layout lists a removed replica as leaving until all other members vote.
bool is_outside_group(const proto::GroupLayout& layout, const raft::GroupStatus& status,
                      const Address& node) {
  const std::string address = format_address(node);
  return !has_replica_at(layout, address) ||
         (std::ranges::count(get_voter_addresses(layout), address) == 0 &&
          std::ranges::count(status.members, node, &raft::MemberStatus::address) == 0);
}

}  // namespace

Task<> announce_leadership(ClusterContext context, const ClusterHistory& history) {
  TaskScope announcements;
  while (true) {
    const ClusterState& state = context.get_state();
    const raft::GroupStatus status = context.group.get_status();
    for (const std::string& address : list_metadata_addresses(state)) {
      if (const Result<Address> node = parse_address(address);
          node && status.leader && is_outside_group(state.cluster_group, status, *node)) {
        announcements.spawn(send_announcement(context, history, *node, *status.leader));
      }
    }
    co_await sleep_for(context.options.node_timeout);
  }
}

}  // namespace caldera
