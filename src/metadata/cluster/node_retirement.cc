#include "metadata/cluster/node_retirement.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

// Returns the request for the nodes in `node_state` that some shard has yet to retire.
proto::RetireNodesRequest make_retire_request(const ClusterState& state,
                                              proto::NodeState node_state) {
  proto::RetireNodesRequest request;
  request.set_only_if_unreferenced(node_state == proto::NODE_STATE_DRAINING);
  for (const auto& [id, record] : state.nodes.get_storage_nodes()) {
    if (record.state() == node_state && record.retired_shard_count() < state.shards.size()) {
      request.add_nodes(id.value);
    }
  }
  return request;
}

Task<Status> retire_nodes(const ClusterContext& context, proto::RetireNodesRequest request) {
  const uint32_t shard_count = context.get_state().shards.size();
  // The deadline keeps a shard without a leader from delaying later retirements in the others.
  const RetryOptions retry{.deadline = get_time() + context.options.node_timeout};
  std::vector<Task<Result<proto::BatchResponse>>> calls;
  for (uint32_t shard = 1; shard <= shard_count; ++shard) {
    calls.push_back(
        context.cluster.call_shard(ShardId(shard), methods::kRetireNodes, request, retry));
  }
  const auto responses = co_await wait_for_all(std::move(calls));
  for (const auto& response : responses) {
    CO_RETURN_IF_ERROR(response);
  }
  proto::ClusterCommand command;
  auto& retirement = *command.mutable_record_retirement();
  retirement.set_shard_count(shard_count);
  for (int index = 0; index < request.nodes_size(); ++index) {
    if (std::ranges::all_of(responses, [&](const auto& response) {
          return response->statuses(index).error_code() == 0;
        })) {
      retirement.add_nodes(request.nodes(index));
    }
  }
  if (retirement.nodes().empty()) {
    co_return Status();
  }
  log_info("storage nodes retired in every shard: nodes={}", fmt::join(retirement.nodes(), ","));
  co_return co_await propose_cluster_command(context.group, std::move(command));
}

}  // namespace

Task<> retire_nodes_in_shards(ClusterContext context) {
  while (true) {
    bool has_pending_nodes = false;
    for (const proto::NodeState state : {proto::NODE_STATE_RETIRED, proto::NODE_STATE_DRAINING}) {
      proto::RetireNodesRequest request = make_retire_request(context.get_state(), state);
      if (request.nodes().empty()) {
        continue;
      }
      has_pending_nodes = true;
      if (const Status status = co_await retire_nodes(context, std::move(request)); !status) {
        log_warning("node retirement will be retried: error={}", status.error());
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
