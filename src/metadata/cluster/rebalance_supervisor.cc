#include "metadata/cluster/rebalance_supervisor.h"

#include <algorithm>

#include "base/log.h"
#include "metadata/cluster/shard_calls.h"
#include "protocol/space_balance.h"
#include "protocol/volume_methods.h"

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

Task<Result<uint64_t>> count_exposed_chunks(const ClusterContext& context) {
  const proto::GetShardStatisticsRequest request;
  CO_ASSIGN_OR_RETURN(const auto responses,
                      co_await call_every_shard(context, methods::kGetShardStatistics, request));
  uint64_t chunk_count = 0;
  for (const proto::ShardStatistics& statistics : responses) {
    chunk_count += statistics.host_exposed_count() + statistics.rack_exposed_count();
  }
  co_return chunk_count;
}

// Follows a figure that a rebalance reduces to 0.
class Progress {
 public:
  explicit Progress(Duration stall_timeout) : stall_timeout_(stall_timeout) {}

  // Returns whether `value` is 0, or has reached no new minimum within the timeout.
  bool record_value(uint64_t value) {
    if (value < min_value_) {
      min_value_ = value;
      min_value_time_ = get_time();
    }
    return value == 0 || get_time() - min_value_time_ >= stall_timeout_;
  }

 private:
  Duration stall_timeout_;
  uint64_t min_value_ = UINT64_MAX;
  Instant min_value_time_;
};

Task<Status> supervise_rebalance(const ClusterContext& context) {
  Progress balance(context.options.rebalance_stall_timeout);
  Progress exposure(context.options.rebalance_stall_timeout);
  while (is_rebalancing(context.get_state())) {
    CO_RETURN_IF_ERROR(
        co_await context.cluster.refresh_view(get_time() + context.options.node_timeout));
    const uint64_t imbalance_bytes = compute_imbalance_bytes(context.cluster);
    std::optional<uint64_t> exposed_count;
    if (balance.record_value(imbalance_bytes)) {
      CO_ASSIGN_OR_RETURN(exposed_count, co_await count_exposed_chunks(context));
    }
    if (exposed_count && exposure.record_value(*exposed_count)) {
      log_info("rebalance ends",
               {{"imbalance_bytes", imbalance_bytes}, {"exposed_chunk_count", *exposed_count}});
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
      log_warning("rebalance supervision will be retried", {{"error", status.error()}});
    }
    co_await sleep_for(context.options.heartbeat_interval);
  }
}

}  // namespace caldera
