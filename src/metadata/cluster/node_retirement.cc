#include "metadata/cluster/node_retirement.h"

#include <algorithm>

#include "base/log.h"
#include "metadata/cluster/shard_calls.h"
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

Task<Result<std::set<uint32_t>>> list_referenced_nodes(const ClusterContext& context) {
  proto::GetShardStatisticsRequest request;
  request.set_skips_maps(true);
  CO_ASSIGN_OR_RETURN(const auto responses,
                      co_await call_every_shard(context, methods::kGetShardStatistics, request));
  std::set<uint32_t> nodes;
  for (const proto::ShardStatistics& statistics : responses) {
    for (const proto::ShardStatistics::NodeReferences& references : statistics.nodes()) {
      nodes.insert(references.node());
    }
  }
  co_return nodes;
}

// A shard never reverts a retirement. So that a drain can be cancelled while it moves data, no
// shard retires a node before all have stopped referencing it.
Task<Status> begin_retirements(const ClusterContext& context, std::set<uint32_t> nodes) {
  CO_ASSIGN_OR_RETURN(const auto referenced_nodes, co_await list_referenced_nodes(context));
  std::erase_if(nodes, [&](uint32_t node) { return referenced_nodes.contains(node); });
  if (nodes.empty()) {
    co_return Status();
  }
  proto::ClusterCommand command;
  command.mutable_begin_retirement()->mutable_nodes()->Add(nodes.begin(), nodes.end());
  co_return co_await propose_cluster_command(context.group, std::move(command));
}

std::set<uint32_t> list_cancellable_drains(const ClusterState& state) {
  std::set<uint32_t> nodes;
  for (const auto& [id, record] : state.nodes.get_storage_nodes()) {
    if (record.state() == proto::NODE_STATE_DRAINING && !record.is_retiring()) {
      nodes.insert(id.value);
    }
  }
  return nodes;
}

Task<Status> retire_nodes(const ClusterContext& context, proto::RetireNodesRequest request) {
  CO_ASSIGN_OR_RETURN(const auto responses,
                      co_await call_every_shard(context, methods::kRetireNodes, request));
  proto::ClusterCommand command;
  auto& retirement = *command.mutable_record_retirement();
  retirement.set_shard_count(responses.size());
  for (int index = 0; index < request.nodes_size(); ++index) {
    if (std::ranges::all_of(responses, [&](const auto& response) {
          return response.statuses(index).error_code() == 0;
        })) {
      retirement.add_nodes(request.nodes(index));
    }
  }
  if (retirement.nodes().empty()) {
    co_return Status();
  }
  log_info("storage nodes retired in every shard", {{"nodes", fmt::join(retirement.nodes(), ",")}});
  co_return co_await propose_cluster_command(context.group, std::move(command));
}

}  // namespace

Task<> retire_nodes_in_shards(ClusterContext context) {
  while (true) {
    const std::set<uint32_t> draining_nodes = list_cancellable_drains(context.get_state());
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
