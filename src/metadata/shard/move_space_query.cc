#include "metadata/shard/move_space_query.h"

#include <algorithm>
#include <map>
#include <set>

#include "metadata/shard/map_usage.h"
#include "metadata/shard/mutations.h"
#include "metadata/shard/usage_queries.h"
#include "protocol/volume_move.h"

namespace caldera::queries {
namespace {

// Garbage that no compaction has counted is included, up to one block for each address and version.
uint64_t count_live_bytes(const MapState& map) {
  uint64_t count = map.get_stored_block_count();
  for (const auto& [index, range] : map.ranges) {
    count -= range->chunks.get_stored_block_count() - range->chunks.get_live_block_count();
  }
  const uint64_t version_count = map.retained_versions.size() + (map.is_writable ? 1 : 0);
  return kBlockSize * std::min(count, map.block_count * version_count);
}

uint64_t sum_live_bytes(const ShardState& state, const std::set<MapId>& maps) {
  uint64_t total = 0;
  for (const MapId id : maps) {
    total += count_live_bytes(state.maps.get(id));
  }
  return total;
}

// What other shards inherit from one map, or will after its volume has moved.
struct Children {
  std::set<Version> moved_versions;
  uint64_t clone_count = 0;
};

// Each clone gets a whole copy, and so does each group of moved versions. The other versions of a
// group get their differences.
uint64_t estimate_copy_bytes(const MapState& map, const Children& children,
                             proto::MoveSpace& space) {
  const uint64_t own_bytes = count_live_bytes(map);
  uint64_t inherited_count = 0;
  uint64_t allocated_count = 0;
  bool is_current = true;
  const std::vector<VersionUsage> versions = list_version_usage(map);
  for (const VersionUsage& usage : versions) {
    allocated_count = std::max(allocated_count, usage.allocated_block_count);
    is_current &= usage.is_current;
  }
  if (map.parent) {
    const std::optional<uint64_t> count = find_copied_block_count(map, std::nullopt);
    inherited_count = count.value_or(map.block_count);
    space.set_has_unmeasured_maps(space.has_unmeasured_maps() || !count);
  }
  const uint64_t visible_bytes = own_bytes + inherited_count * kBlockSize;
  const uint64_t version_bytes =
      std::min(visible_bytes, kBlockSize * (is_current ? allocated_count : map.block_count));
  const uint64_t moved_count = children.moved_versions.size();
  const uint64_t group_count = divide_round_up(moved_count, kSiblingGroupSize);
  return children.clone_count * version_bytes +
         (moved_count == 0 ? 0
                           : std::min(moved_count * version_bytes,
                                      visible_bytes + (group_count - 1) * version_bytes));
}

void describe_removal(const ShardState& state, proto::MoveSpace& space) {
  std::set<VolumeId> local_pin_owners;
  for (const auto& [id, map] : state.maps) {
    local_pin_owners.insert(map->pin_owner);
  }
  std::map<MapId, Children> children;
  for (const auto& [owner, pin] : state.pins) {
    if (local_pin_owners.contains(owner)) {
      continue;
    }
    if (is_qualified_identifier(owner.value)) {
      children[pin->map].moved_versions.insert(pin->version);
    } else {
      ++children[pin->map].clone_count;
    }
  }
  const auto sum_copy_bytes = [&] {
    uint64_t total = 0;
    for (const auto& [id, map_children] : children) {
      total += estimate_copy_bytes(state.maps.get(id), map_children, space);
    }
    return total;
  };
  space.set_pinned_copy_bytes(sum_copy_bytes());
  const auto add_version = [&](const MapState& map, Version version) {
    // A move hands such a link on, and the removal then copies nothing.
    if (!map.has_no_entries() || !is_qualified_identifier(map.pin_owner.value) ||
        map.parent.value().shard == state.shard) {
      children[map.id].moved_versions.insert(version);
    }
  };
  for (const auto& [id, volume] : state.volumes) {
    const MapState& head = state.maps.get(volume->map);
    add_version(head, head.version);
    for (const SnapshotState& snapshot : volume->snapshots) {
      add_version(state.maps.get(snapshot.map), snapshot.version);
    }
    space.set_max_volume_bytes(std::max(space.max_volume_bytes(),
                                        sum_live_bytes(state, list_volume_maps(state, *volume))));
  }
  space.set_growth_bytes(subtract_saturating(sum_copy_bytes(), space.live_bytes()));
}

}  // namespace

Result<proto::MoveSpace> get_move_space(const ShardState& state,
                                        const proto::GetMoveSpaceRequest& request) {
  proto::MoveSpace space;
  for (const auto& [id, map] : state.maps) {
    space.set_live_bytes(space.live_bytes() + count_live_bytes(*map));
  }
  std::set<MapId> maps;
  for (const uint64_t id : request.moving_volumes()) {
    if (const VolumeState* const volume = state.volumes.find(VolumeId(id))) {
      maps.merge(list_volume_maps(state, *volume));
    }
  }
  space.set_moving_bytes(sum_live_bytes(state, maps));
  for (const auto& [owner, pin] : state.pins) {
    if (is_qualified_identifier(owner.value)) {
      add_map_chain(state, pin->map, maps);
    }
  }
  space.set_reserved_bytes(sum_live_bytes(state, maps));
  if (std::ranges::count(request.removed_shards(), state.shard.value) != 0) {
    describe_removal(state, space);
  }
  return space;
}

}  // namespace caldera::queries
