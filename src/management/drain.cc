#include "management/drain.h"

#include <algorithm>
#include <map>

#include "management/drain_check.h"
#include "management/link_health.h"
#include "management/membership.h"
#include "management/requests.h"
#include "management/usage_guards.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/disk_ownership.h"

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

// Returns the disks that the drain of each name waits for, as in cluster/node_retirement.cc.
std::map<std::string, std::vector<NodeId>> list_needed_disks(const proto::Membership& membership,
                                                             const NodeUsage& usage) {
  std::map<std::string, std::string> hosts;  // By the name of a current node.
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    if (!node.is_replaced()) {
      hosts.emplace(node.info().name(), node.host());
    }
  }
  std::map<std::string, std::vector<NodeId>> needed_disks;
  for (const proto::Membership::StorageNode& disk : membership.storage_nodes()) {
    const proto::StorageNodeInfo& info = disk.info();
    const NodeId id(info.id());
    const bool is_discarded = disk.is_replaced() && info.state() == proto::NODE_STATE_RETIRED &&
                              info.is_declared_lost() && usage.get_fragment_count(id) == 0;
    if (!usage.is_needed(id) || is_discarded) {
      continue;
    }
    if (!disk.is_replaced()) {
      needed_disks[info.name()].push_back(id);
      continue;
    }
    const std::string successor_host = hosts.contains(info.name()) ? hosts.at(info.name()) : "";
    for (const auto& [name, host] : hosts) {
      if (is_disk_of_node({info.name(), disk.host()}, {name, host}, successor_host)) {
        needed_disks[name].push_back(id);
      }
    }
  }
  return needed_disks;
}

template <typename Request>
Task<Result<Names>> change_nodes(Context context, rpc::Method<Request, proto::Empty> method,
                                 Names names) {
  Request request;
  request.mutable_names()->Add(names.begin(), names.end());
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, method, std::move(request)));
  co_return names;
}

Task<Result<Names>> remove_stopped_nodes(Context context, NodeSelection selection, bool is_forced) {
  static constexpr std::array kRoles{NodeRole::kStorage, NodeRole::kGateway, NodeRole::kWorker};
  const auto is_draining = [](const NodeInfo& node) { return node.state == NodeState::kDraining; };
  const auto may_be_stopping = [&](const NodeInfo& node) {
    return node.is_up && (node.role != NodeRole::kStorage || node.state == NodeState::kRetired ||
                          (is_forced && is_draining(node)));
  };
  for (int poll_count = 1;; ++poll_count) {
    CO_ASSIGN_OR_RETURN(const auto all_nodes, co_await list_nodes(context));
    CO_ASSIGN_OR_RETURN(const auto nodes, select_nodes(all_nodes, selection, kRoles));
    if (poll_count >= get_stop_poll_count(context.cluster) ||
        get_time() + 2 * kDrainPollInterval >= context.deadline ||
        std::ranges::none_of(nodes, may_be_stopping)) {
      const Names names = list_node_names(nodes);
      std::vector<DrainProgress> drains;
      if (is_forced && std::ranges::any_of(nodes, is_draining)) {
        CO_ASSIGN_OR_RETURN(drains, co_await list_drains(context));
      }
      const bool has_sources = std::ranges::any_of(drains, [&](const DrainProgress& drain) {
        return drain.has_retained_sources && std::ranges::count(names, drain.name) != 0;
      });
      const auto method = has_sources ? methods::kRemoveNodesWithSources : methods::kRemoveNodes;
      co_return co_await change_nodes(context, method, names);
    }
    co_await sleep_for(kStopPollInterval);
  }
}

}  // namespace

Task<Result<Names>> start_drain(Context context, NodeSelection selection) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const proto::Membership membership,
                        co_await load_membership_with_tested_links(context));
    const std::vector<NodeInfo> all_nodes = make_node_list(membership, {});
    CO_ASSIGN_OR_RETURN(const auto nodes, select_nodes(all_nodes, selection, kStorageRole));
    Names names = list_node_names(nodes);
    CO_ASSIGN_OR_RETURN(const auto shards, co_await load_shard_statistics(context, {}));
    CO_RETURN_IF_ERROR(check_drain(membership, shards, names));
    proto::DrainNodesRequest request;
    request.mutable_names()->Add(names.begin(), names.end());
    *request.mutable_assumed_nodes() = make_assumed_nodes(all_nodes);
    const auto response = co_await call_cluster_group(context, methods::kDrainNodes, request);
    if (response) {
      co_return names;
    }
    if (!co_await has_outdated_assumptions(context, response.error(), request.assumed_nodes())) {
      co_return std::unexpected(response.error());
    }
  }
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
  proto::GetShardStatisticsRequest request;
  request.set_skips_maps(true);
  CO_ASSIGN_OR_RETURN(const auto shards, co_await load_shard_statistics(context, request));
  co_return make_drain_list(membership, NodeUsage(shards));
}

std::vector<DrainProgress> make_drain_list(const proto::Membership& membership,
                                           const NodeUsage& usage) {
  std::map<std::string, std::vector<NodeId>> needed_disks = list_needed_disks(membership, usage);
  std::vector<DrainProgress> drains;
  for (const NodeInfo& node : make_node_list(membership, {})) {
    if (node.state == NodeState::kActive) {
      continue;
    }
    DrainProgress& drain = drains.emplace_back(node.name, node.state);
    for (const NodeId disk : needed_disks[node.name]) {
      drain.fragment_count += usage.get_fragment_count(disk);
      drain.has_retained_sources |= usage.has_retained_sources(disk);
      // A retired disk can take the name of a needed one.
      drain.state = disk == node.id ? drain.state : NodeState::kDraining;
    }
  }
  return drains;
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
  return remove_stopped_nodes(context, std::move(selection), /*is_forced=*/true);
}

Task<Result<Names>> remove_unused_nodes(Context context, NodeSelection selection) {
  // A host or a rack selects no gateway.
  CO_RETURN_IF_ERROR(co_await check_no_volume_attached(context, selection.names));
  co_return co_await remove_stopped_nodes(context, std::move(selection), /*is_forced=*/false);
}

}  // namespace caldera::management
