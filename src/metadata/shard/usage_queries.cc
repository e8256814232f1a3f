#include "metadata/shard/usage_queries.h"

#include <algorithm>
#include <span>

#include "metadata/shard/map_usage.h"
#include "metadata/shard/queries.h"

namespace caldera::queries {
namespace {

// The flattening of a moved map drops the figures of its former parent. If that precedes its first
// measurement, the blocks in its ranges are the estimate.
std::vector<VersionUsage> estimate_version_usage(const MapState& map) {
  std::vector<VersionUsage> versions = list_version_usage(map);
  if (versions.empty() || !map.measurements.empty() || map.first_sibling == MapId() ||
      map.pin_owner != VolumeId()) {
    return versions;
  }
  uint64_t block_count = 0;
  for (const auto& [index, range] : map.ranges) {
    block_count += range->chunks.get_live_block_count();
  }
  block_count = std::min(block_count, map.block_count);
  versions.front().written_block_count = block_count;
  for (VersionUsage& usage : versions) {
    usage.allocated_block_count = block_count;
  }
  return versions;
}

struct MeasuredMap {
  const MapState* state;
  std::vector<VersionUsage> versions = estimate_version_usage(*state);
  bool is_narrowing = false;  // See is_narrowed_from().
};

// Whether `child` is the only holder of the version in which a narrowing has left `parent`.
bool is_narrowed_from(const MapState& child, const MeasuredMap& parent) {
  return child.range_block_count < parent.state->range_block_count &&
         child.parent.value().version == parent.state->version &&
         parent.versions.back().holder_count == 1;
}

// No user has made that version, so no listing shows it. Its blocks count for the oldest version of
// the child, as after a move also those that were overwritten since.
void attribute_narrowed_blocks(VersionUsage& hidden, std::span<VersionUsage> versions) {
  VersionUsage& oldest = versions.front();
  const uint64_t count = std::exchange(hidden.written_block_count, 0);
  oldest.written_block_count += count;
  oldest.is_current &= hidden.is_current;
  if (const proto::Measurement* const measured = oldest.measurement;
      measured != nullptr && versions.size() == 1) {
    oldest.unique_block_count += std::min(count, measured->has_base_difference_block_count()
                                                     ? measured->base_difference_block_count()
                                                     : measured->inherited_block_count());
  }
}

// `replacements` take precedence over the maps of `state`. A parent precedes its children.
std::map<MapId, MeasuredMap> list_measured_maps(
    const ShardState& state, const VolumeState& volume,
    const std::map<MapId, MapState>& replacements = {}) {
  std::map<MapId, MeasuredMap> maps;
  for (const MapId id : list_volume_maps(state, volume)) {
    const MapState& map = replacements.contains(id) ? replacements.at(id) : state.maps.get(id);
    MeasuredMap& added = maps.emplace(id, MeasuredMap{&map}).first->second;
    if (map.parent && map.pin_owner == VolumeId() && !added.versions.empty()) {
      if (MeasuredMap& parent = maps.at(map.parent->map); is_narrowed_from(map, parent)) {
        attribute_narrowed_blocks(parent.versions.back(), added.versions);
        added.is_narrowing = true;
      }
    }
  }
  return maps;
}

// The oldest holder of a version is the owner of its written blocks.
proto::UsageFigures make_figures(const VersionUsage& usage, bool is_owner, bool is_deleted) {
  const uint64_t exclusive_count =
      usage.holder_count == 1 && !is_deleted ? usage.unique_block_count : 0;
  proto::UsageFigures figures;
  figures.set_exclusive_bytes(exclusive_count * kBlockSize);
  figures.set_shared_bytes((usage.allocated_block_count - exclusive_count) * kBlockSize);
  figures.set_used_bytes(is_owner ? usage.written_block_count * kBlockSize : 0);
  figures.set_is_current(usage.is_current);
  return figures;
}

// `volume` is null if the map belongs to none.
proto::MapUsage describe_map(const MeasuredMap& measured, const VolumeState* volume) {
  const MapState& map = *measured.state;
  proto::MapUsage result;
  result.set_map(map.id.value);
  if (map.parent) {
    *result.mutable_parent() = to_proto(*map.parent);
    result.set_pin_owner(map.pin_owner.value);
    result.set_is_narrowing(measured.is_narrowing);
  }
  std::map<Version, std::vector<proto::MapUsage::Row>> rows_by_version;
  const auto add_row = [&](Version version, uint64_t size_bytes) -> proto::MapUsage::Row& {
    proto::MapUsage::Row& row = rows_by_version[version].emplace_back();
    row.set_version(version.value);
    row.set_size_bytes(size_bytes);
    return row;
  };
  if (volume != nullptr) {
    result.set_volume_name(volume->name);
    for (const SnapshotState& snapshot : volume->snapshots) {
      if (snapshot.map == map.id) {
        add_row(snapshot.version, snapshot.size_bytes).set_snapshot(snapshot.name);
      }
    }
    if (volume->map == map.id) {
      add_row(map.version, volume->size_bytes);
    }
  }
  const std::vector<VersionUsage>& versions = measured.versions;
  for (const VersionUsage& usage : versions) {
    if (!rows_by_version.contains(usage.version)) {
      add_row(usage.version, map.block_count * kBlockSize).set_is_deleted(true);
    }
    // The next version determines which blocks are exclusive.
    const bool is_successor_current = &usage == &versions.back() || std::next(&usage)->is_current;
    for (bool is_owner = true; proto::MapUsage::Row & row : rows_by_version.at(usage.version)) {
      *row.mutable_figures() =
          make_figures(usage, std::exchange(is_owner, false), row.is_deleted());
      row.mutable_figures()->set_is_current(usage.is_current && is_successor_current);
      *result.add_rows() = std::move(row);
    }
  }
  return result;
}

bool is_retained_by_child(const MapState& map, const VolumeState& volume) {
  int64_t reference_count = 0;
  for (const auto& [version, count] : map.retained_versions) {
    reference_count += count;
  }
  return reference_count > std::ranges::count(volume.snapshots, map.id, &SnapshotState::map);
}

bool has_requested_parent(const MapState& map, const proto::ListUsageRequest& request) {
  return request.parents().empty() ||
         std::ranges::any_of(request.parents(), [&](const auto& parent) {
           return map.parent && map.parent->shard.value == parent.shard() &&
                  map.parent->map.value == parent.map();
         });
}

Result<proto::ListUsageResponse> list_one_volume(const ShardState& state,
                                                 const proto::ListUsageRequest& request,
                                                 size_t page_size) {
  ASSIGN_OR_RETURN(const VolumeState* const volume, state.get_volume(VolumeId(request.volume())));
  std::map<MapId, MapState> updated_maps;
  for (const proto::RecordUsageRequest& unrecorded : request.unrecorded()) {
    if (const MapState* const map = state.maps.find(MapId(unrecorded.map()))) {
      add_measurements(updated_maps.try_emplace(map->id, *map).first->second, unrecorded);
    }
  }
  proto::ListUsageResponse response;
  const std::map<MapId, MeasuredMap> maps = list_measured_maps(state, *volume, updated_maps);
  for (const auto& [id, measured] : maps) {
    const MapState& map = *measured.state;
    proto::MapUsage& usage = *response.add_maps() = describe_map(measured, volume);
    usage.set_may_have_children(is_retained_by_child(map, *volume));
    *usage.mutable_job() = make_measure_job(map, page_size);
  }
  if (std::ranges::any_of(response.maps(), &proto::MapUsage::may_have_children)) {
    for (const auto& [clone, pin] : state.pins) {
      if (maps.contains(pin->map)) {
        response.add_pin_owners(clone.value);
      }
    }
  }
  return response;
}

proto::ListUsageResponse list_maps_without_volume(const ShardState& state,
                                                  const proto::ListUsageRequest& request,
                                                  size_t page_size) {
  HashSet<MapId> volume_maps;
  for (const auto& [id, volume] : state.volumes) {
    const std::set<MapId> maps = list_volume_maps(state, *volume);
    volume_maps.insert(maps.begin(), maps.end());
  }
  proto::ListUsageResponse response;
  const auto add_map = [&](MapId id, const MapState& map) {
    if (volume_maps.contains(id) || !has_requested_parent(map, request)) {
      return 0;
    }
    MeasuredMap measured{&map};
    measured.is_narrowing = map.parent && map.pin_owner == VolumeId() &&
                            is_narrowed_from(map, {&state.maps.get(map.parent->map)});
    return (*response.add_maps() = describe_map(measured, nullptr)).rows_size();
  };
  response.set_next_start_after(
      visit_page(state.maps, MapId(request.start_after()), page_size, add_map));
  return response;
}

}  // namespace

void add_map_chain(const ShardState& state, MapId id, std::set<MapId>& maps) {
  while (maps.insert(id).second) {
    if (const MapState& map = state.maps.get(id); map.parent && map.pin_owner == VolumeId()) {
      id = map.parent->map;
    }
  }
}

std::set<MapId> list_volume_maps(const ShardState& state, const VolumeState& volume) {
  std::set<MapId> maps;
  add_map_chain(state, volume.map, maps);
  for (const SnapshotState& snapshot : volume.snapshots) {
    add_map_chain(state, snapshot.map, maps);
  }
  return maps;
}

void describe_volume_usage(const ShardState& state, const VolumeState& volume,
                           proto::VolumeInfo& info) {
  uint64_t stored_count = 0;
  uint64_t written_count = 0;
  bool is_current = true;
  for (const auto& [id, measured] : list_measured_maps(state, volume)) {
    const MapState& map = *measured.state;
    stored_count += map.get_stored_block_count();
    const std::vector<VersionUsage>& versions = measured.versions;
    for (const VersionUsage& usage : versions) {
      written_count += usage.written_block_count;
      is_current &= usage.is_current;
    }
    if (id == volume.map) {
      const bool is_owner = std::ranges::none_of(volume.snapshots, [&](const auto& snapshot) {
        return snapshot.map == id && snapshot.version == map.version;
      });
      *info.mutable_usage() = make_figures(versions.back(), is_owner, /*is_deleted=*/false);
    }
  }
  info.set_stored_bytes(stored_count * kBlockSize);
  info.set_snapshot_used_bytes(written_count * kBlockSize - info.usage().used_bytes());
  info.mutable_usage()->set_is_current(is_current);
}

Result<proto::ListUsageResponse> list_usage(const ShardState& state,
                                            const proto::ListUsageRequest& request,
                                            size_t page_size) {
  if (request.has_volume()) {
    return list_one_volume(state, request, page_size);
  }
  if (request.lists_maps_without_volume()) {
    return list_maps_without_volume(state, request, page_size);
  }
  proto::ListUsageResponse response;
  const auto add_volume = [&](VolumeId /*id*/, const VolumeState& volume) {
    for (const auto& [id, measured] : list_measured_maps(state, volume)) {
      if (has_requested_parent(*measured.state, request)) {
        *response.add_maps() = describe_map(measured, &volume);
      }
    }
    return 1 + volume.snapshots.size();
  };
  response.set_next_start_after(
      visit_page(state.volumes, VolumeId(request.start_after()), page_size, add_volume));
  return response;
}

}  // namespace caldera::queries
