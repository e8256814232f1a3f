#include "metadata/cluster/leader_announcer.h"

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

}  // namespace

Task<> announce_leadership(ClusterContext context, const ClusterHistory& history) {
  TaskScope announcements;
  while (true) {
    const ClusterState& state = context.get_state();
    const std::optional<Address> leader = context.group.get_status().leader;
    for (const auto& [key, service] : state.nodes.get_services()) {
      if (leader && service.role() == proto::ServiceHeartbeatRequest::ROLE_METADATA &&
          !has_replica_at(state.cluster_group, service.raft_address())) {
        if (const Result<Address> node = parse_address(service.raft_address())) {
          announcements.spawn(send_announcement(context, history, *node, *leader));
        }
      }
    }
    co_await sleep_for(context.options.node_timeout);
  }
}

}  // namespace caldera
