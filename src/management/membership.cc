#include "management/membership.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "chunk/failure_domain_map.h"
#include "management/requests.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/group_layout.h"
#include "protocol/reachability_methods.h"
#include "protocol/replica_membership.h"

namespace caldera::management {
namespace {

using Service = proto::ServiceHeartbeatRequest;

constexpr Duration kConfirmationTimeout = 3500ms;
constexpr Duration kConfirmationInterval = 100ms;

NodeState convert_node_state(proto::NodeState state) {
  switch (state) {
    case proto::NODE_STATE_ACTIVE:
      return NodeState::kActive;
    case proto::NODE_STATE_DRAINING:
      return NodeState::kDraining;
    default:
      return NodeState::kRetired;
  }
}

std::optional<std::string> find_release(const proto::NodeVersion& version) {
  return version.release().empty() ? std::nullopt : std::optional(version.release());
}

std::optional<WallTime> convert_end_time(int64_t seconds) {
  return seconds == 0 ? std::nullopt : std::optional(WallTime(std::chrono::seconds(seconds)));
}

NodeInfo make_storage_node(const proto::Membership::StorageNode& node) {
  const proto::StorageNodeInfo& info = node.info();
  return {.name = info.name(),
          .role = NodeRole::kStorage,
          .host = node.host(),
          .rack = info.rack(),
          .address = info.address(),
          .rpc_address = info.address(),
          .state = convert_node_state(info.state()),
          .is_up = info.is_up(),
          .release = find_release(node.version()),
          .id = NodeId(info.id()),
          .host_domain = get_host_domain(NodeId(info.id()), info),
          .is_reconciling = node.is_reconciling(),
          .capacity_bytes = info.space().capacity_bytes(),
          .used_bytes = info.space().used_bytes(),
          .maintenance_end_time = convert_end_time(info.maintenance_end_time())};
}

NodeInfo make_metadata_node(const std::string& address, bool is_up) {
  return {.name = address,
          .role = NodeRole::kMetadata,
          .address = address,
          .rpc_address = address,
          .is_up = is_up};
}

bool is_active_storage_node(const NodeInfo& node) {
  return node.role == NodeRole::kStorage && node.state == NodeState::kActive;
}

Task<Status> append_shard_statistics(Context context, ShardId shard,
                                     proto::GetShardStatisticsRequest request,
                                     std::vector<proto::ShardStatistics>& shards) {
  CO_ASSIGN_OR_RETURN(proto::ShardStatistics statistics,
                      co_await call_shard(context, shard, methods::kGetShardStatistics, request));
  shards.push_back(std::move(statistics));
  co_return Status();
}

}  // namespace

Task<proto::Membership> confirm_membership(Context context, proto::Membership membership,
                                           proto::GetMembershipRequest request) {
  // A presumed gateway would get attachments, and a large cluster takes longer to time it out.
  if (!request.is_limited_to_gateways()) {
    context.deadline = std::min(context.deadline, get_time() + kConfirmationTimeout);
  }
  while (!membership.is_confirmed() && get_time() + kConfirmationInterval < context.deadline) {
    co_await sleep_for(kConfirmationInterval);
    if (auto newer = co_await call_cluster_group(context, methods::kGetMembership, request)) {
      membership = *std::move(newer);
    }
  }
  co_return membership;
}

Task<Result<proto::Membership>> load_membership(Context context,
                                                proto::GetMembershipRequest request) {
  CO_ASSIGN_OR_RETURN(proto::Membership membership,
                      co_await call_cluster_group(context, methods::kGetMembership, request));
  co_return co_await confirm_membership(context, std::move(membership), request);
}

Task<Result<proto::Membership>> load_fresh_membership(Context context) {
  constexpr Duration kPollInterval = 250ms;
  constexpr Duration kDeadlineMargin = 1s;
  std::map<uint32_t, uint64_t> first_counts;
  while (true) {
    CO_ASSIGN_OR_RETURN(proto::Membership membership, co_await load_membership(context));
    bool is_fresh = true;
    for (proto::Membership::StorageNode& node : *membership.mutable_storage_nodes()) {
      const uint64_t count = node.heartbeat_count();
      if (first_counts.emplace(node.info().id(), count).first->second == count &&
          node.info().is_up()) {
        node.mutable_info()->set_is_up(false);
        node.set_is_reconciling(true);
        is_fresh = false;
      }
    }
    if (is_fresh || get_time() + kDeadlineMargin >= context.deadline) {
      co_return membership;
    }
    co_await sleep_for(kPollInterval);
  }
}

Task<Result<proto::Membership>> load_gateway_membership(Context context) {
  proto::GetMembershipRequest request;
  request.set_is_limited_to_gateways(true);
  return load_membership(context, request);
}

Task<Result<proto::GroupHealth>> load_group_health(Context context, ShardId shard) {
  return shard == ShardId() ? call_cluster_group(context, methods::kGetGroupHealth, {})
                            : call_shard(context, shard, methods::kGetGroupHealth, {});
}

proto::GetShardStatisticsRequest make_statistics_request(const proto::Membership& membership) {
  proto::GetShardStatisticsRequest request;
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    const proto::StorageNodeInfo& info = node.info();
    request.set_layout_hash(request.layout_hash() +
                            FailureDomainMap::hash_layout(NodeId(info.id()), info));
    if (!info.is_up()) {
      request.add_down_nodes(info.id());
    }
  }
  return request;
}

Task<Result<std::vector<proto::ShardStatistics>>> load_shard_statistics(
    Context context, proto::GetShardStatisticsRequest request) {
  std::vector<proto::ShardStatistics> shards;
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(context, [&](ShardId shard) {
    return append_shard_statistics(context, shard, request, shards);
  }));
  co_return shards;
}

proto::AssumedNodes make_assumed_nodes(std::span<const NodeInfo> nodes) {
  proto::AssumedNodes assumed;
  for (const NodeInfo& node : nodes | std::views::filter(is_active_storage_node)) {
    assumed.add_active_nodes(node.id.value);
    if (node.maintenance_end_time) {
      assumed.add_maintenance_nodes(node.id.value);
    }
  }
  for (const NodeInfo& node : nodes) {
    if (node.role == NodeRole::kMetadata && node.maintenance_end_time) {
      assumed.add_maintenance_metadata_names(node.name);
    }
  }
  return assumed;
}

Task<bool> has_outdated_assumptions(Context context, Error error, proto::AssumedNodes assumed) {
  if (error.code != ErrorCode::kConflict) {
    co_return false;
  }
  const auto membership = co_await load_membership(context);
  co_return membership.has_value() &&
      make_assumed_nodes(make_node_list(*membership, {})).SerializeAsString() !=
          assumed.SerializeAsString();
}

RackSpread make_active_spread(std::span<const NodeInfo> nodes,
                              const std::function<bool(const NodeInfo&)>& is_included) {
  struct Candidate {
    NodeLocation location;
  };
  std::vector<Candidate> candidates;
  HashMap<std::string_view, uint32_t> rack_indexes;  // Of one of its elements of `nodes`.
  for (uint32_t index = 0; index < nodes.size(); ++index) {
    if (const NodeInfo& node = nodes[index];
        is_active_storage_node(node) && (!is_included || is_included(node))) {
      candidates.push_back(
          {{node.id, rack_indexes.emplace(node.rack, index).first->second, node.host_domain}});
    }
  }
  SpreadSelection selection(candidates.size());
  selection.fill(candidates, kParityFragmentCount, kParityFragmentCount);
  selection.fill_by_exchange(candidates);
  RackSpread spread;
  for (const NodeLocation& location : selection.get_nodes()) {
    spread.add_host(nodes[location.rack_index].rack, std::to_string(location.host.value));
  }
  return spread;
}

std::vector<NodeInfo> make_node_list(const proto::Membership& membership,
                                     std::span<const proto::GroupHealth> groups) {
  std::map<std::string, NodeInfo> metadata_nodes;  // By address.
  const auto add_replica = [&](const std::string& address, bool is_up) {
    metadata_nodes.try_emplace(address, make_metadata_node(address, true)).first->second.is_up &=
        is_up;
  };
  for (const proto::GroupHealth& group : groups) {
    for (const proto::GroupHealth::Voter& voter : group.voters()) {
      add_replica(voter.address(), is_counted_in_quorums(voter));
    }
    for (const std::string& address : group.learner_addresses()) {
      add_replica(address, false);
    }
  }
  std::vector<NodeInfo> nodes;
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    if (!node.is_replaced()) {
      nodes.push_back(make_storage_node(node));
    }
  }
  for (const proto::Membership::Service& service : membership.services()) {
    const Service& registration = service.registration();
    if (registration.role() != Service::ROLE_METADATA) {
      nodes.push_back({.name = registration.name(),
                       .role = registration.role() == Service::ROLE_GATEWAY ? NodeRole::kGateway
                                                                            : NodeRole::kWorker,
                       .address = registration.nbd_address(),
                       .rpc_address = registration.rpc_address(),
                       .is_up = service.is_up(),
                       .release = find_release(service.version())});
      for (const uint32_t node : service.unreachable_nodes()) {
        if (node == kCompleteLinkReportMarker) {
          break;
        }
        nodes.back().unreachable_nodes.emplace_back(node);
      }
    } else if (const std::string& address = registration.raft_address();
               service.is_up() || service.maintenance_end_time() != 0 ||
               has_any_replica(membership, address)) {
      NodeInfo& node =
          metadata_nodes.try_emplace(address, make_metadata_node(address, service.is_up()))
              .first->second;
      // Several names may have used one address.
      if (service.is_up() || node.name == address) {
        node.name = registration.name();
        node.host = registration.host();
        node.rack = registration.rack();
        node.release = find_release(service.version());
        node.maintenance_end_time = convert_end_time(service.maintenance_end_time());
      }
    }
  }
  for (auto& [address, node] : metadata_nodes) {
    nodes.push_back(std::move(node));
  }
  // Shorter names first, so that storage-9 precedes storage-10.
  std::ranges::sort(nodes, {}, [](const NodeInfo& node) {
    return std::tuple(node.role, node.name.size(), std::string_view(node.name));
  });
  return nodes;
}

}  // namespace caldera::management
