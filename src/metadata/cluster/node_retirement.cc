#include "metadata/cluster/node_retirement.h"

#include <algorithm>

#include "base/log.h"
#include "metadata/cluster/shard_calls.h"
#include "protocol/node_usage.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

// Returns the request for the nodes in `node_state` that some shard has yet to retire.
proto::RetireNodesRequest make_retire_request(const ClusterState& state,
                                              proto::NodeState node_state) {
  proto::RetireNodesRequest request;
  request.set_only_if_unreferenced(node_state == proto::NODE_STATE_DRAINING);
  for (const auto& [id, record] : state.nodes.get_storage_nodes()) {
    if (record.state() == node_state &&
        (record.is_retiring() || node_state == proto::NODE_STATE_RETIRED) &&
        record.retired_shard_count() < state.shards.size()) {
      request.add_nodes(id.value);
    }
  }
  return request;
}

// A drain that has ended despite retained sources was forced, which discards them.
bool is_previous_disk_needed(const NodeRegistry& registry, const NodeUsage& usage, NodeId disk) {
  const proto::StorageNodeRecord& record = registry.get_storage_nodes().at(disk);
  const bool is_drained = record.is_retiring() && record.state() == proto::NODE_STATE_RETIRED;
  return is_drained ? usage.get_fragment_count(disk) != 0 : usage.is_needed(disk);
}

bool has_needed_previous_disk(const NodeRegistry& registry, const NodeUsage& usage,
                              const proto::StorageNodeRecord& record) {
  return std::ranges::any_of(registry.list_previous_disks(record), [&](NodeId disk) {
    return is_previous_disk_needed(registry, usage, disk);
  });
}

Task<Result<std::set<uint32_t>>> select_unneeded_nodes(const ClusterContext& context,
                                                       std::set<uint32_t> nodes,
                                                       bool ignores_sources) {
  CO_ASSIGN_OR_RETURN(const NodeUsage usage, co_await load_node_usage(context, ignores_sources));
  const NodeRegistry& registry = context.get_state().nodes;
  std::erase_if(nodes, [&](uint32_t node) {
    const auto entry = registry.get_storage_nodes().find(NodeId(node));
    return entry == registry.get_storage_nodes().end() || usage.is_needed(entry->first) ||
           has_needed_previous_disk(registry, usage, entry->second);
  });
  co_return nodes;
}

// A shard never reverts a retirement. So that a drain can be cancelled while it moves data, no
// shard retires a node before all have stopped referencing it.
Task<Status> begin_retirements(const ClusterContext& context, std::set<uint32_t> nodes,
                               bool ignores_sources = false) {
  CO_ASSIGN_OR_RETURN(nodes, co_await select_unneeded_nodes(context, nodes, ignores_sources));
  // A replaced disk that runs would register again once it is retired, and take the name back.
  std::erase_if(nodes, [&](uint32_t id) {
    const StorageNode* const node = context.cluster.find_storage_node(NodeId(id));
    return context.get_state().nodes.get_storage_nodes().at(NodeId(id)).state() ==
               proto::NODE_STATE_ACTIVE &&
           (node == nullptr || node->info.is_up());
  });
  if (nodes.empty()) {
    co_return Status();
  }
  proto::ClusterCommand command;
  command.mutable_begin_retirement()->mutable_nodes()->Add(nodes.begin(), nodes.end());
  co_return co_await propose_cluster_command(context.group, std::move(command));
}

// Whether `record` is a replaced disk whose name is drained or unused. Unless it is retired, it
// counts as an outage for ever.
bool is_abandoned_disk(const ClusterState& state, const proto::StorageNodeRecord& record) {
  if (!record.is_replaced() || record.state() != proto::NODE_STATE_ACTIVE ||
      state.format_version < kFormatVersion3) {
    return false;
  }
  const auto* const successor = state.nodes.find_storage_node(record.registration().name());
  return successor == nullptr || successor->is_retiring();
}

std::set<uint32_t> list_retirement_candidates(const ClusterState& state) {
  std::set<uint32_t> nodes;
  for (const auto& [id, record] : state.nodes.get_storage_nodes()) {
    if ((record.state() == proto::NODE_STATE_DRAINING && !record.is_retiring()) ||
        is_abandoned_disk(state, record)) {
      nodes.insert(id.value);
    }
  }
  return nodes;
}

Task<Status> retire_nodes(const ClusterContext& context, proto::RetireNodesRequest request,
                          bool ignores_sources = false) {
  CO_ASSIGN_OR_RETURN(const auto responses,
                      co_await call_every_shard(context, methods::kRetireNodes, request));
  std::set<uint32_t> nodes;
  for (int index = 0; index < request.nodes_size(); ++index) {
    if (std::ranges::all_of(responses, [&](const auto& response) {
          return response.statuses(index).error_code() == 0;
        })) {
      nodes.insert(request.nodes(index));
    }
  }
  // A fragment that was committed after begin_retirements() may have become a retained source.
  if (request.only_if_unreferenced()) {
    CO_ASSIGN_OR_RETURN(nodes, co_await select_unneeded_nodes(context, nodes, ignores_sources));
  }
  if (nodes.empty()) {
    co_return Status();
  }
  proto::ClusterCommand command;
  auto& retirement = *command.mutable_record_retirement();
  retirement.set_shard_count(responses.size());
  retirement.mutable_nodes()->Add(nodes.begin(), nodes.end());
  log_info("storage nodes retired in every shard", {{"nodes", fmt::join(retirement.nodes(), ",")}});
  co_return co_await propose_cluster_command(context.group, std::move(command));
}

}  // namespace

Task<Result<NodeUsage>> load_node_usage(const ClusterContext& context, bool ignores_sources) {
  proto::GetShardStatisticsRequest request;
  request.set_skips_maps(true);
  CO_ASSIGN_OR_RETURN(auto responses,
                      co_await call_every_shard(context, methods::kGetShardStatistics, request));
  if (ignores_sources) {
    std::ranges::for_each(responses, &proto::ShardStatistics::clear_source_nodes);
  }
  co_return NodeUsage(responses);
}

Task<Status> retire_stopped_nodes(ClusterContext context, NodeRegistry::NameList names) {
  constexpr Duration kViewTimeout = 5s;
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(get_time() + kViewTimeout));
  CO_ASSIGN_OR_RETURN(const NodeUsage usage,
                      co_await load_node_usage(context, /*ignores_sources=*/true));
  std::set<uint32_t> nodes;
  for (const std::string& name : names) {
    const auto* const record = context.get_state().nodes.find_storage_node(name);
    if (record == nullptr || record->state() == proto::NODE_STATE_RETIRED) {
      continue;
    }
    if (record->state() != proto::NODE_STATE_DRAINING || usage.is_needed(NodeId(record->id())) ||
        has_needed_previous_disk(context.get_state().nodes, usage, *record)) {
      co_return make_error(ErrorCode::kConflict,
                           "storage node '{}' may hold fragments: drain it first", name);
    }
    const StorageNode* const node = context.cluster.find_storage_node(NodeId(record->id()));
    if (node == nullptr || node->info.is_up()) {
      co_return make_error(ErrorCode::kConflict, "node '{}' is running: stop it first", name);
    }
    nodes.insert(record->id());
  }
  CO_RETURN_IF_ERROR(co_await begin_retirements(context, nodes, /*ignores_sources=*/true));
  proto::RetireNodesRequest request =
      make_retire_request(context.get_state(), proto::NODE_STATE_DRAINING);
  for (const uint32_t node : std::exchange(*request.mutable_nodes(), {})) {
    if (nodes.contains(node)) {
      request.add_nodes(node);
    }
  }
  co_return co_await retire_nodes(context, std::move(request), /*ignores_sources=*/true);
}

Task<Status> check_previous_disks_unneeded(ClusterContext context, NodeRegistry::NameList names,
                                           bool ignores_sources) {
  std::map<NodeId, std::string> names_by_disk;
  for (const std::string& name : names) {
    const NodeRegistry& registry = context.get_state().nodes;
    if (const proto::StorageNodeRecord* const record = registry.find_storage_node(name);
        record != nullptr && record->state() == proto::NODE_STATE_RETIRED) {
      for (const NodeId disk : registry.list_previous_disks(*record)) {
        names_by_disk.emplace(disk, name);
      }
    }
  }
  if (names_by_disk.empty()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const NodeUsage usage, co_await load_node_usage(context, ignores_sources));
  for (const auto& [disk, name] : names_by_disk) {
    if (is_previous_disk_needed(context.get_state().nodes, usage, disk)) {
      co_return make_error(ErrorCode::kConflict,
                           "a previous disk of storage node '{}' holds needed fragments: 'caldera "
                           "status' shows any obstacle to their repair",
                           name);
    }
  }
  co_return Status();
}

Task<> retire_nodes_in_shards(ClusterContext context) {
  while (true) {
    const std::set<uint32_t> draining_nodes = list_retirement_candidates(context.get_state());
    bool has_pending_nodes = !draining_nodes.empty();
    if (has_pending_nodes) {
      if (const Status status = co_await begin_retirements(context, draining_nodes); !status) {
        log_warning("drain check will be retried", {{"error", status.error()}});
      }
    }
    for (const proto::NodeState state : {proto::NODE_STATE_RETIRED, proto::NODE_STATE_DRAINING}) {
      proto::RetireNodesRequest request = make_retire_request(context.get_state(), state);
      if (request.nodes().empty()) {
        continue;
      }
      has_pending_nodes = true;
      if (const Status status = co_await retire_nodes(context, std::move(request)); !status) {
        log_warning("node retirement will be retried", {{"error", status.error()}});
      }
    }
    if (has_pending_nodes) {
      co_await sleep_for(context.options.retirement_interval);
    } else {
      co_await context.machine.wait_for_change();
    }
  }
}

}  // namespace caldera
