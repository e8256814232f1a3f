#include "metadata/shard/range_sizing.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/cluster_space.h"

namespace caldera {
namespace {

// A range is full when its live blocks would fill this many ranges of the minimum size.
constexpr uint64_t kMaxContentFactor = 2;
constexpr uint64_t kNarrowingFactor = 8;

// Only a flattening, which needs space for a copy, frees the overwritten blocks of the old map. So
// the writable space must be this multiple of that map. Otherwise its compactions just take longer.
constexpr uint64_t kMinSpaceFactor = 8;

bool has_full_range(const MapState& map, const ShardOptions& options) {
  const uint64_t limit = kMaxContentFactor * options.min_range_block_count;
  return map.range_block_count > limit && std::ranges::any_of(map.ranges, [&](const auto& entry) {
           return entry.second->chunks.get_live_block_count() > limit;
         });
}

std::vector<proto::shard_log::NarrowRanges> plan_narrowings(const ShardState& state,
                                                            const ClusterClient& cluster,
                                                            const ShardOptions& options) {
  std::vector<proto::shard_log::NarrowRanges> requests;
  std::optional<uint64_t> budget;
  for (const auto& [id, volume] : state.volumes) {
    const MapState& map = state.maps.get(volume->map);
    if (!has_full_range(map, options) || map.flattening) {
      continue;
    }
    if (!budget) {
      budget = measure_cluster_space(cluster.get_storage_nodes()).get_writable_bytes() /
               kBlockSize / kMinSpaceFactor;
    }
    if (const uint64_t block_count = map.get_stored_block_count(); block_count <= *budget) {
      *budget -= block_count;
      proto::shard_log::NarrowRanges& request = requests.emplace_back();
      request.set_volume(id.value);
      request.set_map(map.id.value);
      request.set_range_block_count(std::max(
          divide_round_up(map.range_block_count, kNarrowingFactor), options.min_range_block_count));
    }
  }
  return requests;
}

}  // namespace

// Format version 1 cannot narrow a range, and the flattening of a clone may fill one at once.
uint64_t choose_initial_range_block_count(const ShardOptions& options, FormatVersion format_version,
                                          const proto::CreateVolumesRequest& request) {
  uint64_t block_count = options.min_range_block_count;
  if (format_version >= kFormatVersion2 &&
      std::ranges::none_of(request.items(), &proto::CreateVolumesRequest::Item::has_parent)) {
    for (const proto::CreateVolumesRequest::Item& item : request.items()) {
      block_count = std::max(block_count, divide_round_up(item.size_bytes(), kBlockSize));
    }
  }
  return std::min(block_count, options.max_range_block_count);
}

Task<> narrow_full_ranges(ShardReplica& replica, const ClusterClient& cluster,
                          const ShardOptions& options) {
  const ShardState& state = replica.get_state();
  while (true) {
    co_await sleep_for(options.hidden_version_interval +
                       options.hidden_version_interval_per_map * state.maps.size());
    for (const auto& request : plan_narrowings(state, cluster, options)) {
      if (co_await replica.propose(commands::kNarrowRanges, request)) {
        log_info("ranges narrowed", {{"shard", state.shard},
                                     {"volume", request.volume()},
                                     {"range_block_count", request.range_block_count()}});
      }
    }
  }
}

}  // namespace caldera
