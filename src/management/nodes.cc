#include "management/nodes.h"

#include <algorithm>

#include "management/membership.h"
#include "management/requests.h"
#include "protocol/cluster_management_methods.h"

namespace caldera::management {
namespace {

constexpr Duration kDrainPollInterval = 250ms;

Task<Result<NodeState>> get_storage_node_state(Context context, const std::string& name) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  for (const NodeInfo& node : make_node_list(membership, {})) {
    if (node.role == NodeRole::kStorage && node.name == name) {
      co_return node.state;
    }
  }
  co_return make_error(ErrorCode::kNotFound, "storage node '{}' does not exist", name);
}

}  // namespace

std::string_view format_node_role(NodeRole role) {
  constexpr std::array kNames{"storage", "metadata", "gateway", "worker"};
  return kNames.at(std::to_underlying(role));
}

std::string_view format_node_state(NodeState state) {
  constexpr std::array kNames{"active", "draining", "retired"};
  return kNames.at(std::to_underlying(state));
}

Task<Result<std::vector<NodeInfo>>> list_nodes(Context context) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  CO_ASSIGN_OR_RETURN(const auto cluster_group, co_await load_group_health(context, ShardId()));
  co_return make_node_list(membership, {&cluster_group, 1});
}

Task<Status> start_drain(Context context, std::string name) {
  proto::DrainNodeRequest request;
  request.set_name(name);
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kDrainNode, request));
  co_return Status();
}

Task<Status> wait_until_drained(Context context, std::string name) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const NodeState state, co_await get_storage_node_state(context, name));
    if (state == NodeState::kRetired) {
      co_return Status();
    }
    if (state == NodeState::kActive) {
      co_return make_error(ErrorCode::kConflict, "storage node '{}' is not draining", name);
    }
    if (get_time() + kDrainPollInterval >= context.deadline) {
      co_return make_error(ErrorCode::kUnavailable, "storage node '{}' is still draining", name);
    }
    co_await sleep_for(kDrainPollInterval);
  }
}

Task<Status> remove_node(Context context, std::string name) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  if (std::ranges::none_of(make_node_list(membership, {}), [&](const NodeInfo& node) {
        return node.role != NodeRole::kStorage && node.name == name;
      })) {
    co_return make_error(ErrorCode::kNotFound, "no gateway or worker is called '{}'", name);
  }
  proto::RemoveServiceRequest request;
  request.set_name(name);
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kRemoveService, request));
  co_return Status();
}

Task<Status> add_shards(Context context, uint32_t shard_count) {
  proto::AddShardsRequest request;
  request.set_shard_count(shard_count);
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kAddShards, request));
  co_return Status();
}

}  // namespace caldera::management
