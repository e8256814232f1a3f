#include "metadata/cluster/leader_announcer.h"

#include "protocol/cluster_management_methods.h"
#include "protocol/group_layout.h"

namespace caldera {
namespace {

Task<> send_announcement(const ClusterContext& context, Address node, Address leader) {
  proto::AnnounceLeaderRequest request;
  request.set_leader_address(format_address(leader));
  std::ignore = co_await context.cluster.get_rpc().call(node, methods::kAnnounceLeader, request, {},
                                                        {.timeout = context.options.node_timeout});
}

}  // namespace

Task<> announce_leadership(ClusterContext context) {
  TaskScope announcements;
  while (true) {
    const ClusterState& state = context.get_state();
    const std::optional<Address> leader = context.group.get_status().leader;
    for (const auto& [key, service] : state.nodes.get_services()) {
      if (leader && service.role() == proto::ServiceHeartbeatRequest::ROLE_METADATA &&
          !has_replica_at(state.cluster_group, service.raft_address())) {
        if (const Result<Address> node = parse_address(service.raft_address())) {
          announcements.spawn(send_announcement(context, *node, *leader));
        }
      }
    }
    co_await sleep_for(context.options.node_timeout);
  }
}

}  // namespace caldera
