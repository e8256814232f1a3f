#include "management/nodes.h"

#include "management/membership.h"
#include "management/requests.h"
#include "protocol/cluster_management_methods.h"

namespace caldera::management {

Role get_credential_role(NodeRole role) {
  constexpr std::array kRoles{Role::kStorage, Role::kMetadata, Role::kGateway, Role::kWorker};
  return kRoles.at(std::to_underlying(role));
}

std::string_view format_node_role(NodeRole role) { return format_role(get_credential_role(role)); }

std::string_view format_node_state(NodeState state) {
  constexpr std::array kNames{"active", "draining", "retired"};
  return kNames.at(std::to_underlying(state));
}

Task<Result<std::vector<NodeInfo>>> list_nodes(Context context) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  CO_ASSIGN_OR_RETURN(const auto cluster_group, co_await load_group_health(context, ShardId()));
  co_return make_node_list(membership, {&cluster_group, 1});
}

}  // namespace caldera::management
