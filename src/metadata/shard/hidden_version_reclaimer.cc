#include "metadata/shard/hidden_version_reclaimer.h"

#include <algorithm>

#include "base/log.h"
#include "metadata/shard/map_usage.h"
#include "protocol/cluster_space.h"
#include "protocol/usage_methods.h"

namespace caldera {
namespace {

constexpr Duration kQueryTimeout = 5s;

// A flattening copies at most this many blocks for each one that it saves.
constexpr uint64_t kMaxCopiedBlocksPerSavedBlock = 16;

uint64_t count_writable_blocks(const ClusterClient& cluster) {
  return measure_cluster_space(cluster.get_storage_nodes()).get_writable_bytes() / kBlockSize;
}

bool has_lost_data(const MapState& map) {
  return std::ranges::any_of(map.ranges,
                             [](const auto& entry) { return entry.second->has_lost_data(); });
}

}  // namespace

HiddenVersionReclaimer::HiddenVersionReclaimer(ShardReplica& replica, ClusterClient& cluster,
                                               const ShardOptions& options)
    : replica_(replica), state_(replica.get_state()), cluster_(cluster), options_(options) {
  tasks_.spawn(run_loop());
}

Task<> HiddenVersionReclaimer::run_loop() {
  while (true) {
    co_await sleep_for(options_.hidden_version_interval +
                       options_.hidden_version_interval_per_map * state_.maps.size());
    if (state_.format_version < kFormatVersion2 || state_.history.is_reclamation_suspended()) {
      continue;
    }
    hidden_versions_ = find_hidden_versions();
    shares_.clear();
    add_shares(hidden_versions_);
    std::set<ShardId> parent_shards;
    for (const auto& [id, map] : state_.maps) {
      if (map->parent && map->parent->shard != state_.shard) {
        parent_shards.insert(map->parent->shard);
      }
    }
    TaskScope calls;
    for (const ShardId shard : parent_shards) {
      calls.spawn(load_shares(shard));
    }
    co_await calls.join();
    if (const proto::FlattenMapsRequest request = select_maps(); !request.maps().empty()) {
      log_info("flattening children of deleted snapshots",
               {{"shard", state_.shard}, {"map_count", request.maps_size()}});
      (void)co_await replica_.propose(commands::kFlattenMaps, request);
    }
  }
}

Task<> HiddenVersionReclaimer::load_shares(ShardId shard) {
  const auto response = co_await cluster_.call_shard(shard, methods::kListHiddenVersions,
                                                     proto::ListHiddenVersionsRequest(),
                                                     {.deadline = get_time() + kQueryTimeout});
  if (response) {
    add_shares(*response);
  }
}

void HiddenVersionReclaimer::add_shares(const proto::ListHiddenVersionsResponse& versions) {
  for (const auto& item : versions.items()) {
    shares_[from_proto(item.reference())] = item.block_count_per_child();
  }
}

uint64_t HiddenVersionReclaimer::get_parent_share(const MapState& map) const {
  const auto position = map.parent && !map.flattening ? shares_.find(*map.parent) : shares_.end();
  return position == shares_.end() ? 0 : position->second;
}

proto::ListHiddenVersionsResponse HiddenVersionReclaimer::find_hidden_versions() const {
  std::map<MapId, std::map<Version, uint32_t>> child_counts;
  for (const auto& [clone, pin] : state_.pins) {
    ++child_counts[pin->map][pin->version];
  }
  for (const auto& [id, map] : state_.maps) {
    if (map->parent && map->pin_owner == VolumeId()) {
      ++child_counts[map->parent->map][map->parent->version];
    }
  }
  proto::ListHiddenVersionsResponse result;
  for (const auto& [id, counts] : child_counts) {
    add_hidden_versions(state_.maps.get(id), counts, result);
  }
  return result;
}

void HiddenVersionReclaimer::add_hidden_versions(const MapState& map,
                                                 const std::map<Version, uint32_t>& child_counts,
                                                 proto::ListHiddenVersionsResponse& result) const {
  std::vector<VersionUsage> versions = list_version_usage(map);
  const size_t visible_count = std::erase_if(versions, [&](const VersionUsage& usage) {
    const auto position = child_counts.find(usage.version);
    return position == child_counts.end() || position->second != usage.holder_count;
  });
  if (versions.empty() || !std::ranges::all_of(versions, &VersionUsage::is_current) ||
      has_lost_data(map)) {
    return;
  }
  // If all versions are hidden, their children together keep the whole map, and its share of its
  // parent. Each round thus covers one more ancestor.
  uint64_t block_count = get_parent_share(map);
  uint64_t child_count = 0;
  for (const VersionUsage& usage : versions) {
    block_count += usage.written_block_count;
    child_count += usage.holder_count;
  }
  const uint64_t map_share = visible_count == 0 ? divide_round_up(block_count, child_count) : 0;
  for (const VersionUsage& usage : versions) {
    auto& item = *result.add_items();
    *item.mutable_reference() = to_proto(MapReference{state_.shard, map.id, usage.version});
    item.set_block_count_per_child(std::max<uint64_t>(
        map_share, divide_round_up(usage.unique_block_count, usage.holder_count)));
  }
}

// A copy takes space before it frees any. The copies of all shards get half of the free space, and
// a single one may use all of that.
proto::FlattenMapsRequest HiddenVersionReclaimer::select_maps() const {
  proto::FlattenMapsRequest request;
  if (shares_.empty()) {
    return request;
  }
  uint64_t claimed_count = 0;
  std::vector<std::pair<uint64_t, MapId>> candidates;
  for (const auto& [id, map] : state_.maps) {
    if (map->flattening) {
      claimed_count += find_inherited_block_count(*map).value_or(0);
    } else if (const uint64_t share = get_parent_share(*map); share != 0) {
      const std::optional<uint64_t> count = find_inherited_block_count(*map);
      if (count && *count + divide_round_up(*count, kMaxCopiedBlocksPerSavedBlock) <= share) {
        candidates.emplace_back(*count, id);
      }
    }
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), options_.page_size));
  const uint64_t budget = count_writable_blocks(cluster_) / 2;
  const uint64_t shard_budget = budget / std::max<size_t>(cluster_.get_shards().size(), 1);
  for (const auto& [count, id] : candidates) {
    if (count == 0 || claimed_count + count <= (claimed_count == 0 ? budget : shard_budget)) {
      claimed_count += count;
      request.add_maps(id.value);
    }
  }
  return request;
}

}  // namespace caldera
