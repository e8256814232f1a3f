#include "metadata/shard/hidden_version_reclaimer.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "base/log.h"
#include "metadata/shard/move_space.h"
#include "protocol/cluster_space.h"
#include "protocol/usage_methods.h"
#include "protocol/volume_move.h"

namespace caldera {
namespace {

constexpr Duration kQueryTimeout = 5s;
constexpr Duration kSpaceQueryInterval = 5s;

// A flattening copies at most this many blocks for each one that it saves.
constexpr uint64_t kMaxCopiedBlocksPerSavedBlock = 16;

// Returns the share of its parent that a map needs for a copy of `copied_count` blocks.
uint64_t get_required_share(uint64_t copied_count) {
  return copied_count + divide_round_up(copied_count, kMaxCopiedBlocksPerSavedBlock);
}

// A copy takes space before it frees any. The copies of all shards get half of the free space.
uint64_t get_copy_budget(const ClusterClient& cluster) {
  return measure_cluster_space(cluster).get_writable_bytes() / kBlockSize / 2;
}

Task<> query_shard(ClusterClient& cluster, ShardId shard,
                   std::vector<proto::ListHiddenVersionsResponse>& responses) {
  auto response = co_await cluster.call_shard(shard, methods::kListHiddenVersions,
                                              proto::ListHiddenVersionsRequest(),
                                              {.deadline = get_time() + kQueryTimeout});
  if (response) {
    responses.push_back(*std::move(response));
  }
}

bool has_lost_data(const MapState& map) {
  return std::ranges::any_of(map.ranges,
                             [](const auto& entry) { return entry.second->has_lost_data(); });
}

std::optional<uint64_t> find_lost_block_count(const VersionUsage& usage) {
  return usage.measurement != nullptr && usage.measurement->has_lost_block_count()
             ? std::optional(usage.measurement->lost_block_count())
             : std::nullopt;
}

// Returns a lower bound for the blocks that only `versions` in [`first`, `end`) show.
uint64_t count_exclusive_blocks(std::span<const VersionUsage> versions, size_t first, size_t end) {
  uint64_t written_count = 0;
  uint64_t unique_count = 0;
  for (const VersionUsage& usage : versions.first(end).subspan(first)) {
    written_count += usage.written_block_count;
    unique_count += usage.unique_block_count;
  }
  if (end == versions.size()) {
    return written_count;
  }
  const std::optional<uint64_t> kept_count = find_hidden_kept_block_count(
      versions[end], first == 0 ? Version() : versions[first - 1].version,
      versions[end - 1].version);
  return kept_count ? subtract_saturating(written_count, *kept_count) : unique_count;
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
    find_hidden_versions();
    std::set<ShardId> parent_shards;
    for (const auto& [id, map] : state_.maps) {
      if (map->parent) {
        parent_shards.insert(map->parent->shard);
      }
    }
    const auto responses = co_await query_shards(std::move(parent_shards));
    parents_.clear();
    add_parents(hidden_versions_);
    for (const proto::ListHiddenVersionsResponse& response : responses) {
      add_parents(response);
    }
    co_await update_urgent_budget();
    co_await start_flattenings();
  }
}

// Omits this shard, and those that do not answer.
Task<std::vector<proto::ListHiddenVersionsResponse>> HiddenVersionReclaimer::query_shards(
    std::set<ShardId> shards) {
  std::vector<proto::ListHiddenVersionsResponse> responses;
  shards.erase(state_.shard);
  TaskScope calls;
  for (const ShardId shard : shards) {
    calls.spawn(query_shard(cluster_, shard, responses));
  }
  co_await calls.join();
  co_return responses;
}

// The budget lasts for one round, because the copies that it starts use it up.
Task<> HiddenVersionReclaimer::update_urgent_budget() {
  urgent_budget_ = 0;
  const auto is_waiting = [&](const auto& entry) {
    const MapState& map = *entry.second;
    return may_flatten(map) &&
           is_reserved_copy(map, find_copied_block_count(map, std::nullopt).value_or(UINT64_MAX));
  };
  if (get_time() >= next_space_query_time_ && std::ranges::any_of(state_.maps, is_waiting)) {
    urgent_budget_ = (co_await ClusterMoveSpace::load(cluster_)).get_urgent_copy_budget();
    next_space_query_time_ = get_time() + kSpaceQueryInterval;
  }
}

// A shard's claim precedes its queries, so of two concurrent ones at least one sees the other.
Task<> HiddenVersionReclaimer::start_flattenings() {
  Selection selection = select_maps(UINT64_MAX);
  const uint64_t selected_count = selection.block_count;
  uint64_t claimed_count = count_claimed_blocks();
  hidden_versions_.set_claimed_block_count(claimed_count + selected_count);
  if (selected_count != 0) {
    const auto& shards = cluster_.get_shards();
    auto query = query_shards(std::set<ShardId>(shards.begin(), shards.end()));
    for (const auto responses = co_await query; const auto& response : responses) {
      claimed_count += response.claimed_block_count();
    }
    const uint64_t budget = std::max(get_copy_budget(cluster_), urgent_budget_);
    selection = select_maps(std::min(selected_count, subtract_saturating(budget, claimed_count)));
    hidden_versions_.set_claimed_block_count(count_claimed_blocks() + selection.block_count);
  }
  const proto::FlattenMapsRequest& request = selection.request;
  if (const int map_count = request.maps_size() + request.partial_flattenings_size();
      map_count != 0) {
    log_info("flattening children of deleted snapshots",
             {{"shard", state_.shard}, {"map_count", map_count}});
    (void)co_await replica_.propose(commands::kFlattenMaps, request);
  } else if (selected_count != 0) {
    // Otherwise two shards could see each other's claim in every round.
    co_await sleep_for(1ms * cluster_.get_runtime().random.draw_below(kQueryTimeout / 1ms));
  }
}

// Omits the other flattenings, because a requested one may wait for the space that these free.
uint64_t HiddenVersionReclaimer::count_claimed_blocks() const {
  uint64_t count = 0;
  for (const auto& [id, map] : state_.maps) {
    if (map->flattening && get_hidden_parent(*map).has_reference()) {
      count += find_copied_block_count(*map, map->flattening->base).value_or(0);
    }
  }
  return count;
}

void HiddenVersionReclaimer::add_parents(const proto::ListHiddenVersionsResponse& versions) {
  for (const HiddenVersion& item : versions.items()) {
    parents_[from_proto(item.reference())] = item;
  }
}

// The result is empty unless the parent of `map` is hidden.
const HiddenVersionReclaimer::HiddenVersion& HiddenVersionReclaimer::get_hidden_parent(
    const MapState& map) const {
  const auto position = map.parent ? parents_.find(*map.parent) : parents_.end();
  return position == parents_.end() ? HiddenVersion::default_instance() : position->second;
}

uint64_t HiddenVersionReclaimer::get_parent_share(const MapState& map) const {
  return map.flattening ? 0 : get_hidden_parent(map).block_count_per_child();
}

bool HiddenVersionReclaimer::has_lost_parent(const MapState& map) const {
  return map.parent && (map.parent->is_severed() || get_hidden_parent(map).has_lost_blocks());
}

bool HiddenVersionReclaimer::may_flatten(const MapState& map) const {
  return !map.flattening && (get_parent_share(map) != 0 || has_lost_parent(map));
}

// Returns the newest version that `map` inherits from within its volume, and that is not hidden.
// Sharing that version keeps the volume's snapshots from storing a block twice.
std::optional<MapReference> HiddenVersionReclaimer::find_base(const MapState& map) const {
  if (state_.format_version < kFormatVersion3) {
    return std::nullopt;
  }
  for (const MapState* child = &map; child->parent && child->pin_owner == VolumeId();) {
    const MapReference parent = *child->parent;
    child = &state_.maps.get(parent.map);
    const std::vector<VersionUsage> versions = list_version_usage(*child);
    for (const VersionUsage& usage : std::views::reverse(versions)) {
      if (const MapReference base{parent.shard, parent.map, usage.version};
          usage.version <= parent.version && !parents_.contains(base)) {
        return base;
      }
    }
  }
  return std::nullopt;
}

// Returns what flattening `map` would save once its versions before `next_version` are released, or
// all of them if that is null.
uint64_t HiddenVersionReclaimer::get_prefix_share(const MapState& map,
                                                  const VersionUsage* next_version) const {
  const uint64_t share = get_parent_share(map);
  if (share == 0 || next_version == nullptr) {
    return share;
  }
  const std::optional<uint64_t> count = find_copied_block_count(*next_version, find_base(map));
  return count ? subtract_saturating(share, get_required_share(*count)) : 0;
}

// Uses `parents_` of the previous round, so that each round covers one more link of a chain.
void HiddenVersionReclaimer::find_hidden_versions() {
  MeasurementScopes& scopes = scopes_.emplace();
  std::map<MapId, std::map<Version, uint32_t>> child_counts;
  std::map<MapId, std::set<Version>> moved_versions;
  for (const auto& [clone, pin] : state_.pins) {
    ++child_counts[pin->map][pin->version];
    if (is_qualified_identifier(clone.value)) {
      moved_versions[pin->map].insert(pin->version);
    }
  }
  for (const auto& [id, map] : state_.maps) {
    if (map->parent && map->pin_owner == VolumeId()) {
      ++child_counts[map->parent->map][map->parent->version];
    }
    if (has_lost_parent(*map)) {
      scopes[id].counts_lost_blocks = true;
    }
    if (map->flattening && map->flattening->base) {
      const MapReference& base = *map->flattening->base;
      ++child_counts[base.map][base.version];
      scopes[id].base = base;
    } else if (const auto base = may_flatten(*map) ? find_base(*map) : std::nullopt) {
      scopes[id].base = base;
    }
  }
  hidden_versions_.clear_items();
  for (const auto& [id, counts] : child_counts) {
    add_hidden_versions(state_.maps.get(id), counts, moved_versions[id]);
  }
}

void HiddenVersionReclaimer::add_hidden_versions(const MapState& map,
                                                 const std::map<Version, uint32_t>& child_counts,
                                                 const std::set<Version>& moved_versions) {
  const std::vector<VersionUsage> versions = list_version_usage(map);
  const auto is_hidden = [&](const VersionUsage& usage) {
    const auto position = child_counts.find(usage.version);
    return position != child_counts.end() && position->second == usage.holder_count;
  };
  MeasurementScope scope{.counts_lost_blocks = has_lost_data(map) || has_lost_parent(map)};
  const auto is_moved = [&](size_t index) {
    return moved_versions.contains(versions[index].version);
  };
  // The children of consecutive hidden versions together keep what only these show. A moved version
  // counts alone, because its snapshot lives on, and a copy would end the sharing between them.
  for (size_t first = 0, end = 0; first < versions.size(); first = end = std::max(end, first + 1)) {
    uint64_t child_count = 0;
    bool has_shares = !scope.counts_lost_blocks;
    for (; end < versions.size() && is_hidden(versions[end]) &&
           (end == first || (!is_moved(first) && !is_moved(end)));
         ++end) {
      scope.hidden_versions.insert(versions[end].version);
      child_count += versions[end].holder_count;
      has_shares &= versions[end].is_current;
    }
    // The children of the oldest versions also keep a part of the map's share of its parent.
    const VersionUsage* const next_version = end == versions.size() ? nullptr : &versions[end];
    const uint64_t block_count = first == end
                                     ? 0
                                     : count_exclusive_blocks(versions, first, end) +
                                           (first == 0 ? get_prefix_share(map, next_version) : 0);
    for (const VersionUsage& usage : std::span(versions).first(end).subspan(first)) {
      HiddenVersion& item = *hidden_versions_.add_items();
      *item.mutable_reference() = to_proto(MapReference{state_.shard, map.id, usage.version});
      item.set_child_count(usage.holder_count);
      item.set_has_lost_blocks(scope.counts_lost_blocks && find_lost_block_count(usage) > 0U);
      if (has_shares) {
        item.set_block_count_per_child(
            std::max<uint64_t>(divide_round_up(block_count, child_count),
                               divide_round_up(usage.unique_block_count, usage.holder_count)));
      }
    }
  }
  if (scope.hidden_versions.size() > (scope.counts_lost_blocks || may_flatten(map) ? 0 : 1)) {
    MeasurementScope& stored = scopes_.value()[map.id];
    scope.base = stored.base;
    stored = std::move(scope);
  }
}

// Whether a move has reserved the space for the copy, and gets all of it back at its end.
bool HiddenVersionReclaimer::is_reserved_copy(const MapState& map, uint64_t copied_count) const {
  return is_qualified_identifier(map.pin_owner.value) && !has_lost_parent(map) &&
         copied_count <= get_parent_share(map);
}

// A loss in the parent ends only with the last copy, so the copies of all children must fit.
bool HiddenVersionReclaimer::should_flatten(const MapState& map, uint64_t copied_count,
                                            uint64_t budget) const {
  if (has_lost_parent(map)) {
    return find_lost_block_count(list_version_usage(map).front()) == 0U &&
           copied_count * get_hidden_parent(map).child_count() <= budget;
  }
  return get_required_share(copied_count) <= get_parent_share(map) ||
         (urgent_budget_ != 0 && is_reserved_copy(map, copied_count));
}

// Several copies get this shard's part of the budget, and a single one may use all of it.
HiddenVersionReclaimer::Selection HiddenVersionReclaimer::select_maps(
    uint64_t max_block_count) const {
  Selection selection;
  auto& [request, selected_count] = selection;
  const uint64_t budget = get_copy_budget(cluster_);
  uint64_t claimed_count = 0;
  std::vector<std::pair<uint64_t, MapId>> candidates;
  for (const auto& [id, map] : state_.maps) {
    if (map->flattening) {
      claimed_count += find_copied_block_count(*map, map->flattening->base).value_or(0);
    } else if (may_flatten(*map)) {
      const std::optional<uint64_t> count = find_copied_block_count(*map, find_base(*map));
      if (count && should_flatten(*map, *count, budget)) {
        candidates.emplace_back(*count, id);
      }
    }
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), options_.page_size));
  const size_t shard_count = std::max<size_t>(cluster_.get_shards().size(), 1);
  for (const auto& [count, id] : candidates) {
    const uint64_t map_budget =
        std::max(budget, is_reserved_copy(state_.maps.get(id), count) ? urgent_budget_ : 0);
    if (count == 0 ||
        (claimed_count + count <= map_budget / (claimed_count == 0 ? 1 : shard_count) &&
         selected_count + count <= max_block_count)) {
      claimed_count += count;
      selected_count += count;
      if (const std::optional<MapReference> base = find_base(state_.maps.get(id))) {
        auto& item = *request.add_partial_flattenings();
        item.set_map(id.value);
        *item.mutable_base() = to_proto(*base);
      } else {
        request.add_maps(id.value);
      }
    }
  }
  return selection;
}

}  // namespace caldera
