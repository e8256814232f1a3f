#include "metadata/cluster/live_data_monitor.h"

#include "metadata/cluster/shard_calls.h"
#include "protocol/cluster_space.h"
#include "protocol/volume_methods.h"

namespace caldera {

Task<> monitor_live_data(ClusterContext context, uint64_t& live_bytes) {
  constexpr uint64_t kRoundsPerRoutineSum = 5;
  const proto::GetShardStatisticsRequest request;
  live_bytes = 0;
  for (uint64_t round = 0;; ++round) {
    co_await sleep_for(
        context.cluster.scale_heartbeat_interval(context.options.heartbeat_interval));
    const auto& nodes = context.cluster.get_storage_nodes();
    if (!is_outage(find_absent_nodes(nodes).fraction)) {
      const bool is_needed = !is_above_high_watermark(measure_cluster_space(nodes));
      live_bytes = is_needed ? live_bytes : 0;
      if (!is_needed || (live_bytes != 0 && round % kRoundsPerRoutineSum != 0)) {
        continue;
      }
    }
    if (const auto responses =
            co_await call_every_shard(context, methods::kGetShardStatistics, request)) {
      live_bytes = 0;
      for (const proto::ShardStatistics& statistics : *responses) {
        live_bytes += statistics.stored_bytes() - statistics.dead_bytes();
      }
    }
  }
}

}  // namespace caldera
