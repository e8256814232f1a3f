#include "metadata/shard/range_sizing.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/cluster_space.h"
#include "protocol/shard_methods.h"

namespace caldera {
namespace {

// A range is full when its live blocks would fill this many ranges of the minimum size.
constexpr uint64_t kMaxContentFactor = 2;
constexpr uint64_t kNarrowingFactor = 8;

// Only a flattening, which needs space for a copy, frees the overwritten blocks of the old map. So
// the writable space must be this multiple of that map. Otherwise its compactions just take longer.
constexpr uint64_t kMinSpaceFactor = 8;

constexpr Duration kQueryTimeout = 1s;

uint64_t clamp_range_block_count(uint64_t block_count, const ShardOptions& options) {
  return std::min(std::max(block_count, options.min_range_block_count),
                  options.max_range_block_count);
}

// Returns 0 if the size is unknown.
Task<uint64_t> load_range_block_count(const ShardState& state, ClusterClient& cluster,
                                      MapReference reference) {
  if (reference.shard == state.shard) {
    const MapState* const map = state.maps.find(reference.map);
    co_return map == nullptr ? 0 : map->range_block_count;
  }
  proto::LoadMapRequest request;
  request.set_map(reference.map.value);
  const auto header = co_await cluster.call_shard(reference.shard, methods::kLoadMapHeader, request,
                                                  {.deadline = get_time() + kQueryTimeout});
  co_return header ? header->range_block_count() : 0;
}

proto::shard_log::ResizeRanges make_request(VolumeId volume, const MapState& map,
                                            uint64_t range_block_count) {
  proto::shard_log::ResizeRanges request;
  request.set_volume(volume.value);
  request.set_map(map.id.value);
  request.set_range_block_count(range_block_count);
  return request;
}

bool has_full_range(const MapState& map, const ShardOptions& options) {
  const uint64_t limit = kMaxContentFactor * options.min_range_block_count;
  return map.range_block_count > limit && std::ranges::any_of(map.ranges, [&](const auto& entry) {
           return entry.second->chunks.get_live_block_count() > limit;
         });
}

std::vector<proto::shard_log::ResizeRanges> plan_narrowings(const ShardState& state,
                                                            const ClusterClient& cluster,
                                                            const ShardOptions& options) {
  std::vector<proto::shard_log::ResizeRanges> requests;
  std::optional<uint64_t> budget;
  for (const auto& [id, volume] : state.volumes) {
    const MapState& map = state.maps.get(volume->map);
    if (!has_full_range(map, options) || map.flattening) {
      continue;
    }
    if (!budget) {
      budget = measure_cluster_space(cluster).get_writable_bytes() / kBlockSize / kMinSpaceFactor;
    }
    if (const uint64_t block_count = map.get_stored_block_count(); block_count <= *budget) {
      *budget -= block_count;
      requests.push_back(
          make_request(id, map,
                       clamp_range_block_count(
                           divide_round_up(map.range_block_count, kNarrowingFactor), options)));
    }
  }
  return requests;
}

}  // namespace

Task<uint64_t> choose_initial_range_block_count(const ShardState& state, ClusterClient& cluster,
                                                const ShardOptions& options,
                                                const proto::CreateVolumesRequest& request) {
  // Format version 1 cannot narrow a range.
  if (state.format_version < kFormatVersion2 || request.items().empty()) {
    co_return clamp_range_block_count(0, options);
  }
  // The volumes of a request come from one command, and so have one size and one parent.
  const proto::CreateVolumesRequest::Item& item = request.items(0);
  co_return clamp_range_block_count(
      item.has_parent() && !item.is_larger_than_parent()
          ? co_await load_range_block_count(state, cluster, from_proto(item.parent()))
          : divide_round_up(item.size_bytes(), kBlockSize),
      options);
}

Task<> widen_single_ranges(ShardReplica& replica, const ShardOptions& options,
                           const proto::ResizeVolumesRequest& request) {
  const ShardState& state = replica.get_state();
  for (const proto::ResizeVolumesRequest::Item& item : request.items()) {
    const VolumeState* const volume = state.volumes.find(VolumeId(item.volume()));
    if (volume == nullptr || state.format_version < kFormatVersion2) {
      continue;
    }
    const MapState& map = state.maps.get(volume->map);
    const uint64_t block_count =
        clamp_range_block_count(divide_round_up(item.size_bytes(), kBlockSize), options);
    if (map.can_widen_range() && block_count > map.range_block_count) {
      (void)co_await replica.propose(commands::kResizeRanges,
                                     make_request(VolumeId(item.volume()), map, block_count));
    }
  }
}

Task<> narrow_full_ranges(ShardReplica& replica, const ClusterClient& cluster,
                          const ShardOptions& options) {
  const ShardState& state = replica.get_state();
  while (true) {
    co_await sleep_for(options.hidden_version_interval +
                       options.hidden_version_interval_per_map * state.maps.size());
    if (state.may_lack_commits()) {
      continue;
    }
    for (const auto& request : plan_narrowings(state, cluster, options)) {
      if (co_await replica.propose(commands::kResizeRanges, request)) {
        log_info("ranges narrowed", {{"shard", state.shard},
                                     {"volume", request.volume()},
                                     {"range_block_count", request.range_block_count()}});
      }
    }
  }
}

}  // namespace caldera
