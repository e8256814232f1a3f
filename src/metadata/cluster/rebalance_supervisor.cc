#include "metadata/cluster/rebalance_supervisor.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/space_balance.h"

namespace caldera {
namespace {

bool is_rebalancing(const ClusterState& state) {
  return std::ranges::any_of(state.nodes.get_storage_nodes(),
                             [](const auto& entry) { return entry.second.is_rebalancing(); });
}

// A node that is down counts too, so a restart does not end the rebalance.
uint64_t compute_imbalance_bytes(const ClusterClient& cluster) {
  std::vector<const proto::NodeSpace*> spaces;
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    if (node.info.is_rebalancing() && node.info.state() == proto::NODE_STATE_ACTIVE) {
      spaces.push_back(&node.info.space());
    }
  }
  return SpaceBalance(spaces).get_imbalance_bytes();
}

Task<Status> supervise_rebalance(const ClusterContext& context) {
  uint64_t min_imbalance_bytes = UINT64_MAX;
  Instant progress_time = get_time();
  while (is_rebalancing(context.get_state())) {
    CO_RETURN_IF_ERROR(
        co_await context.cluster.refresh_view(get_time() + context.options.node_timeout));
    const uint64_t imbalance_bytes = compute_imbalance_bytes(context.cluster);
    if (imbalance_bytes < min_imbalance_bytes) {
      min_imbalance_bytes = imbalance_bytes;
      progress_time = get_time();
    }
    if (imbalance_bytes == 0 ||
        get_time() - progress_time >= context.options.rebalance_stall_timeout) {
      log_info("rebalance ends: imbalance_bytes={}", imbalance_bytes);
      proto::ClusterCommand command;
      command.mutable_set_rebalance()->set_is_running(false);
      co_return co_await propose_cluster_command(context.group, std::move(command));
    }
    co_await sleep_for(context.options.heartbeat_interval);
  }
  co_return Status();
}

}  // namespace

Task<> supervise_rebalances(ClusterContext context) {
  while (true) {
    if (const Status status = co_await supervise_rebalance(context); !status) {
      log_warning("rebalance supervision will be retried: error={}", status.error());
    }
    co_await sleep_for(context.options.heartbeat_interval);
  }
}

}  // namespace caldera
