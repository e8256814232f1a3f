#include "management/drain.h"

#include <algorithm>
#include <map>
#include <set>

#include "chunk/failure_domain_map.h"
#include "management/membership.h"
#include "management/requests.h"
#include "management/status.h"
#include "management/usage_guards.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/cluster_space.h"

namespace caldera::management {
namespace {

using Names = std::vector<std::string>;

constexpr Duration kDrainPollInterval = 500ms;

// The leader measures a node's timeout in timer steps, which are late if it is paused or lacks CPU
// time. It runs a step between any two of these polls, so their count covers that timeout.
constexpr Duration kStopPollInterval = 250ms;

// Covers five heartbeat intervals. The node timeout is three.
int64_t get_stop_poll_count(const ClusterClient& cluster) {
  return 5 * cluster.scale_heartbeat_interval(1s) / kStopPollInterval;
}

// The cluster group checks the hosts and racks of the active nodes. This adds what is volatile.
Status check_remaining_nodes(const proto::Membership& membership, const Names& drained_names,
                             uint64_t dead_bytes) {
  const std::set<std::string> names(drained_names.begin(), drained_names.end());
  std::set<HostDomain> usable_hosts;
  HostSpaces spaces;
  bool drains_usable_node = false;
  uint64_t required_bytes = 0;
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    const proto::StorageNodeInfo& info = node.info();
    const bool is_usable = info.state() == proto::NODE_STATE_ACTIVE && info.is_up();
    if (info.state() == proto::NODE_STATE_RETIRED || node.is_replaced()) {
      continue;
    }
    if (info.state() == proto::NODE_STATE_DRAINING || names.contains(info.name())) {
      required_bytes += info.space().used_bytes();
      drains_usable_node |= is_usable;
    } else if (is_in_service(info)) {
      const HostDomain host = get_host_domain(NodeId(info.id()), info);
      usable_hosts.insert(host);
      spaces.add_node(host, info.space());
      required_bytes += info.space().used_bytes();
    }
  }
  required_bytes = subtract_saturating(required_bytes, to_raw_bytes(dead_bytes));
  // Draining a node that is down removes no usable host and no usable space.
  if (drains_usable_node && usable_hosts.size() < kFragmentCount) {
    return make_error(ErrorCode::kConflict,
                      "cannot drain: {} hosts with a node that is active, up and not in "
                      "maintenance would remain, and writes need {}",
                      usable_hosts.size(), kFragmentCount);
  }
  if (const uint64_t capacity_bytes = spaces.compute_balanced_capacity();
      drains_usable_node && !has_working_space(required_bytes, capacity_bytes)) {
    return make_error(ErrorCode::kConflict,
                      "cannot drain: the remaining nodes would hold {} bytes, and have space for "
                      "{} in stripes of {} hosts, which leaves too little for writes",
                      required_bytes, capacity_bytes, kFragmentCount);
  }
  return {};
}

// The cluster group does not know which of its hosts and racks are the same.
Status check_remaining_racks(std::span<const NodeInfo> nodes, const Names& drained_names) {
  const auto remains = [&](const NodeInfo& node) {
    return std::ranges::count(drained_names, node.name) == 0;
  };
  const Status status = make_active_spread(nodes, remains).check_placement(true);
  if (!status && make_active_spread(nodes).can_survive_rack_failure()) {
    return make_error(ErrorCode::kConflict, "cannot drain: afterwards, {}", status.error());
  }
  return {};
}

template <typename Request>
Task<Result<Names>> change_nodes(Context context, rpc::Method<Request, proto::Empty> method,
                                 Names names) {
  Request request;
  request.mutable_names()->Add(names.begin(), names.end());
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, method, std::move(request)));
  co_return names;
}

Task<Status> add_fragment_counts(Context context, ShardId shard,
                                 std::map<NodeId, uint64_t>& fragment_counts) {
  proto::GetShardStatisticsRequest request;
  request.set_skips_maps(true);
  CO_ASSIGN_OR_RETURN(const proto::ShardStatistics statistics,
                      co_await call_shard(context, shard, methods::kGetShardStatistics, request));
  for (const proto::ShardStatistics::NodeReferences& references : statistics.nodes()) {
    fragment_counts[NodeId(references.node())] += references.fragment_count();
  }
  co_return Status();
}

}  // namespace

Task<Result<Names>> start_drain(Context context, NodeSelection selection) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_fresh_membership(context));
  const std::vector<NodeInfo> all_nodes = make_node_list(membership, {});
  CO_ASSIGN_OR_RETURN(const auto nodes, select_nodes(all_nodes, selection, kStorageRole));
  const Names names = list_node_names(nodes);
  // A cluster under load keeps most of its spare space as garbage.
  if (!check_remaining_nodes(membership, names, /*dead_bytes=*/0)) {
    const ClusterStatus status = co_await get_status(context);
    CO_RETURN_IF_ERROR(check_remaining_nodes(membership, names, status.dead_bytes));
  }
  CO_RETURN_IF_ERROR(check_remaining_racks(all_nodes, names));
  co_return co_await change_nodes(context, methods::kDrainNodes, names);
}

Task<Result<Names>> cancel_drain(Context context, NodeSelection selection) {
  CO_ASSIGN_OR_RETURN(const auto all_nodes, co_await list_nodes(context));
  CO_ASSIGN_OR_RETURN(auto nodes, select_nodes(all_nodes, selection, kStorageRole));
  // In a host or a rack, the nodes that have finished must not keep the others draining.
  const auto is_retired = [](const NodeInfo& node) { return node.state == NodeState::kRetired; };
  if (selection.names.empty() && !std::ranges::all_of(nodes, is_retired)) {
    std::erase_if(nodes, is_retired);
  }
  co_return co_await change_nodes(context, methods::kCancelDrain, list_node_names(nodes));
}

Task<Result<std::vector<DrainProgress>>> list_drains(Context context) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  std::map<NodeId, uint64_t> fragment_counts;
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(context, [&](ShardId shard) {
    return add_fragment_counts(context, shard, fragment_counts);
  }));
  std::vector<DrainProgress> drains;
  for (const NodeInfo& node : make_node_list(membership, {})) {
    if (node.state != NodeState::kActive) {
      drains.push_back({node.name, node.state, fragment_counts[node.id]});
    }
  }
  co_return drains;
}

Task<Status> wait_until_drained(Context context, Names names,
                                std::function<void(uint64_t)> report_progress) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::vector<DrainProgress> drains, co_await list_drains(context));
    uint64_t fragment_count = 0;
    std::optional<std::string> draining_name;
    for (const std::string& name : names) {
      const auto drain = std::ranges::find(drains, name, &DrainProgress::name);
      if (drain == drains.end()) {
        co_return make_error(ErrorCode::kConflict, "storage node '{}' is not draining", name);
      }
      if (drain->state == NodeState::kDraining) {
        draining_name = name;
        fragment_count += drain->fragment_count;
      }
    }
    if (!draining_name) {
      co_return Status();
    }
    if (report_progress) {
      report_progress(fragment_count);
    }
    if (get_time() + 2 * kDrainPollInterval >= context.deadline) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "storage node '{}' is still draining: 'caldera status' shows any obstacle",
          *draining_name);
    }
    co_await sleep_for(kDrainPollInterval);
  }
}

Task<Result<Names>> remove_nodes(Context context, NodeSelection selection) {
  static constexpr std::array kRoles{NodeRole::kStorage, NodeRole::kGateway, NodeRole::kWorker};
  const auto may_be_stopping = [](const NodeInfo& node) {
    return node.is_up && (node.role != NodeRole::kStorage || node.state == NodeState::kRetired);
  };
  for (int poll_count = 1;; ++poll_count) {
    CO_ASSIGN_OR_RETURN(const auto all_nodes, co_await list_nodes(context));
    CO_ASSIGN_OR_RETURN(const auto nodes, select_nodes(all_nodes, selection, kRoles));
    if (poll_count >= get_stop_poll_count(context.cluster) ||
        get_time() + 2 * kDrainPollInterval >= context.deadline ||
        std::ranges::none_of(nodes, may_be_stopping)) {
      co_return co_await change_nodes(context, methods::kRemoveNodes, list_node_names(nodes));
    }
    co_await sleep_for(kStopPollInterval);
  }
}

Task<Result<Names>> remove_unused_nodes(Context context, NodeSelection selection) {
  // A host or a rack selects no gateway.
  CO_RETURN_IF_ERROR(co_await check_no_volume_attached(context, selection.names));
  co_return co_await remove_nodes(context, std::move(selection));
}

}  // namespace caldera::management
