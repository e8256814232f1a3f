#include "metadata/cluster/live_data_monitor.h"

#include "metadata/cluster/live_data_sum.h"
#include "metadata/cluster/shard_calls.h"
#include "protocol/cluster_space.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

constexpr uint64_t kRoundsPerRoutineSum = 5;

// Near the live limit, a change of the used bytes by this part of it causes a sum at once.
constexpr uint64_t kLiveLimitResolution = 512;

uint64_t sum_used_bytes(const HashMap<NodeId, StorageNode>& nodes) {
  uint64_t used_bytes = 0;
  for (const auto& [id, node] : nodes) {
    used_bytes +=
        node.info.state() == proto::NODE_STATE_RETIRED ? 0 : node.info.space().used_bytes();
  }
  return used_bytes;
}

// Whether the measure of space needs the live bytes to tell if the racks can hold them.
bool may_exceed_rack_capacity(const HostSpaces& hosts, uint64_t used_bytes) {
  const uint64_t capacity_bytes = hosts.compute_rack_tolerant_capacity();
  if (hosts.has_unequal_racks()) {
    return used_bytes >= capacity_bytes / 2;
  }
  return capacity_bytes > 0 &&
         !is_above_high_watermark({used_bytes, subtract_saturating(capacity_bytes, used_bytes)});
}

}  // namespace

Task<> monitor_live_data(ClusterContext context, uint64_t& live_bytes, uint64_t& uncounted_bytes) {
  const proto::GetShardStatisticsRequest request;
  live_bytes = 0;
  LiveDataSum sum(context.cluster.get_live_bytes());
  uint64_t summed_used_bytes = 0;
  for (uint64_t round = 0;; ++round) {
    co_await sleep_for(
        context.cluster.scale_heartbeat_interval(context.options.heartbeat_interval));
    const auto& nodes = context.cluster.get_storage_nodes();
    const ClusterSpace space = measure_cluster_space(context.cluster);
    if (!is_outage(find_absent_nodes(nodes).fraction)) {
      const uint64_t live_limit = find_live_limit(nodes);
      const auto [low_bytes, high_bytes] = std::minmax(space.used_bytes, summed_used_bytes);
      const HostSpaces hosts = collect_present_hosts(nodes, 0);
      // Writes may be waiting for the sum that ends the rack limit.
      const bool is_outdated = live_bytes == 0 ||
                               high_bytes - low_bytes > live_limit / kLiveLimitResolution ||
                               (is_critical(space) && hosts.has_unequal_racks());
      // Clients keep the last sum, so it must be current before a fast load reaches the limit.
      const bool is_needed = !is_above_high_watermark(space) ||
                             space.used_bytes >= live_limit / 2 ||
                             may_exceed_rack_capacity(hosts, space.used_bytes);
      if (!is_needed) {
        live_bytes = 0;
        sum = LiveDataSum();
      }
      if (!is_needed || (!is_outdated && round % kRoundsPerRoutineSum != 0)) {
        continue;
      }
    }
    const auto results =
        co_await collect_shard_results(context, methods::kGetShardStatistics, request);
    if (const std::optional<uint64_t> total_bytes = sum.record_round(
            results, to_data_bytes(sum_used_bytes(context.cluster.get_storage_nodes())))) {
      summed_used_bytes = space.used_bytes;
      live_bytes = *total_bytes;
      uncounted_bytes = sum.sum_uncounted_bytes();
    }
  }
}

}  // namespace caldera
