#include "metadata/shard/mutations.h"

#include <algorithm>

#include "protocol/volume_move.h"

namespace caldera {
namespace {

// A map with more chunks in its ranges is dropped in steps, so that the deletion of large volumes
// does not stall the shard. Both limits are part of the log format.
constexpr size_t kMaxDroppedChunkCount = 8;
constexpr size_t kStepChunkCount = 1024;

ChunkTable& get_chunk_table(MapState& map, uint64_t table) {
  return table == ObjectOwner::kTailChunks ? map.tail_chunks : map.ranges.get_mutable(table).chunks;
}

void report_unreferenced(const ShardState& state, NodeId node, const FragmentId& fragment) {
  if (state.observer != nullptr) {
    state.observer->record_unreferenced_fragment(node, fragment);
  }
}

void unreference_chunk(ShardState& state, const Chunk& chunk) {
  state.references.remove_chunk(chunk);
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    report_unreferenced(state, chunk.placement[index], chunk.get_fragment_id(state.shard, index));
  }
}

// Removes ranges from the start of `map` until they amount to `chunk_count` chunks, and returns
// their amount.
size_t remove_ranges(ShardState& state, MapState& map, size_t chunk_count) {
  size_t removed_count = 0;
  while (removed_count < chunk_count && !map.ranges.empty()) {
    const auto [index, range] = *map.ranges.begin();
    for (const Chunk& chunk : range->chunks) {
      unreference_chunk(state, chunk);
    }
    removed_count += 1 + range->chunks.size();
    map.ranges.erase(index);
  }
  return removed_count;
}

bool has_more_range_chunks(const MapState& map, size_t chunk_count) {
  size_t total = 0;
  return std::ranges::any_of(map.ranges, [&](const auto& element) {
    total += element.second->chunks.size();
    return total > chunk_count;
  });
}

void unreference_objects(ShardState& state, MapState& map) {
  for (const Chunk& chunk : map.tail_chunks) {
    unreference_chunk(state, chunk);
  }
  remove_ranges(state, map, SIZE_MAX);
  remove_segments(state, map, map.version);
  state.tail_entry_count -= map.tail.size();
}

void decrement_retention(MapState& map, Version version) {
  if (--map.retained_versions.at(version) == 0) {
    map.retained_versions.erase(version);
    ++map.release_count;
  }
}

// Returns whether the pin existed.
bool erase_pin(ShardState& state, VolumeId clone) {
  const bool has_pin = state.pins.contains(clone);
  state.pins.erase(clone);
  if (clone >= state.creation_watermark && !is_qualified_identifier(clone.value)) {
    state.pin_tombstones.insert(clone);
  }
  return has_pin;
}

// Releases the version that `map` inherits from. Returns its map if that is in this shard.
std::optional<MapId> release_parent(ShardState& state, MapState& map) {
  const std::optional<MapReference> parent = std::exchange(map.parent, std::nullopt);
  const VolumeId pin_owner = std::exchange(map.pin_owner, VolumeId());
  map.severed_parent_map = MapId();
  if (!parent) {
    return std::nullopt;
  }
  if (parent->shard != state.shard) {
    state.pending_unpins.emplace(pin_owner, parent->shard);
    return std::nullopt;
  }
  if (pin_owner != VolumeId() && !erase_pin(state, pin_owner)) {
    return std::nullopt;
  }
  decrement_retention(modify_map(state, parent->map), parent->version);
  return parent->map;
}

// Starts the flattening of the older sibling that is the base of `flattening`, which has ended.
void continue_with_sibling(ShardState& state, const Flattening& flattening) {
  const MapId base = flattening.base.value().map;
  // Two flattenings can have the same base, and a second flattening of it would be a full copy.
  if (state.format_version < kFormatVersion5 ||
      is_qualified_identifier(state.maps.get(base).pin_owner.value)) {
    start_flattenings(state, {base}, flattening.removed_shard);
  }
}

// A flattening alone does not keep its map.
void cancel_unneeded_flattening(ShardState& state, MapState& map) {
  if (map.flattening && !map.is_writable && map.retained_versions.size() == 1 &&
      map.retained_versions.begin()->second == 1) {
    const Flattening flattening = *std::exchange(map.flattening, std::nullopt);
    map.retained_versions.clear();
    if (!flattening.base) {
      return;
    }
    // Nothing else records that the older siblings are due. If only this flattening retains the
    // base, its release continues with the next one. A removal repeats its request instead.
    if (state.format_version >= kFormatVersion5 && map.pin_owner != VolumeId() &&
        flattening.removed_shard == ShardId()) {
      continue_with_sibling(state, flattening);
    }
    release_version(state, flattening.base->map, flattening.base->version);
  }
}

void begin_flattening(ShardState& state, MapState& map, std::optional<MapReference> base,
                      ShardId removed_shard = {}) {
  const auto& retained = map.retained_versions;
  const Version version = retained.empty() ? map.version : retained.begin()->first;
  map.flattening = Flattening{.version = version, .base = base, .removed_shard = removed_shard};
  retain_version(state, map.id, version);
}

// Whether one move has created both maps, which have parents. A flattening writes zero entries for
// the blocks that only its base maps, so the parents may differ, but it ends at `map.block_count`.
bool are_siblings(const MapState& older, const MapState& map) {
  if (older.first_sibling != map.first_sibling) {
    return false;
  }
  const MapReference& older_parent = older.parent.value();
  const MapReference& parent = map.parent.value();
  return map.first_sibling != MapId()
             ? older.block_count <= map.block_count && !older_parent.is_severed()
             : older_parent.shard == parent.shard && older_parent.map == parent.map &&
                   older_parent < parent;
}

// Returns the map that a move has created for the preceding snapshot, if neither is flattened. The
// removal of a shard has reserved no space for the children of other shards, and so skips them.
const MapState* find_older_sibling(const ShardState& state, const MapState& map,
                                   ShardId removed_shard) {
  if (!map.parent || !is_qualified_identifier(map.pin_owner.value)) {
    return nullptr;
  }
  const MapState* older = nullptr;
  for (uint64_t id = map.id.value; older == nullptr && id % kSiblingGroupSize != 0; --id) {
    older = state.maps.find(MapId(id - 1));
    if (older != nullptr && removed_shard != ShardId() && older->first_sibling != MapId() &&
        older->parent && older->parent->shard != removed_shard) {
      older = nullptr;
    }
  }
  const bool is_sibling = older != nullptr && is_qualified_identifier(older->pin_owner.value) &&
                          older->parent && are_siblings(*older, map);
  return is_sibling && !map.parent->is_severed() && !older->is_writable && !older->flattening &&
                 older->has_no_entries() && older->retained_versions.contains(older->version)
             ? older
             : nullptr;
}

// Returns the sibling whose flattening starts at the end of that of `map`.
const MapState* find_next_sibling(const ShardState& state, const MapState& map,
                                  ShardId removed_shard) {
  if (!map.flattening || state.format_version < kFormatVersion5) {
    return find_older_sibling(state, map, removed_shard);
  }
  const std::optional<MapReference>& base = map.flattening->base;
  return base && map.pin_owner != VolumeId() ? &state.maps.get(base->map) : nullptr;
}

// Copies only the difference from the older sibling, if there is one. That is flattened next,
// because its copies would count as differences.
void start_shared_flattening(ShardState& state, MapId id, ShardId removed_shard) {
  const MapState& map = state.maps.get(id);
  if (const MapState* const base = find_older_sibling(state, map, removed_shard);
      base != nullptr && !map.flattening) {
    const MapReference reference{state.shard, base->id, base->version};
    retain_version(state, reference.map, reference.version);
    begin_flattening(state, modify_map(state, id), reference, removed_shard);
  } else if (map.parent && !map.flattening &&
             (removed_shard != ShardId() || map.first_sibling != MapId())) {
    // The depth falls only at the end, which a cancellation may prevent, and then in the siblings.
    begin_flattening(state, modify_map(state, id), std::nullopt, removed_shard);
  } else if (!map.flattening || map.flattening->base) {
    start_flattening(state, id);
  }
}

// Whether `map` will inherit from `ancestor` within this shard, once full flattenings have ended.
bool has_ancestor(const ShardState& state, const MapState& map, MapId ancestor) {
  for (const MapState* child = &map;
       child != nullptr && child->parent && child->parent->shard == state.shard &&
       (!child->flattening || child->flattening->base);
       child = state.maps.find(child->parent->map)) {
    if (child->parent->map == ancestor) {
      return true;
    }
  }
  return false;
}

// Changes the depths of the descendants in this shard by the same amount.
void set_chain_depth(ShardState& state, MapId map, uint32_t depth) {
  const uint32_t previous_depth = std::exchange(modify_map(state, map).chain_depth, depth);
  if (depth == previous_depth) {
    return;
  }
  std::vector<MapId> descendants;
  for (const auto& [id, other] : state.maps) {
    if (has_ancestor(state, *other, map)) {
      descendants.push_back(id);
    }
  }
  for (const MapId id : descendants) {
    uint32_t& descendant_depth = modify_map(state, id).chain_depth;
    descendant_depth = depth + (std::max(descendant_depth, previous_depth) - previous_depth);
  }
}

// Drops the map `next` if it is unused, and then each ancestor in this shard that only it retained.
void drop_unused_maps(ShardState& state, std::optional<MapId> next) {
  while (next) {
    const MapId id = *next;
    cancel_unneeded_flattening(state, modify_map(state, id));
    MapState& map = modify_map(state, id);
    if (!map.is_unused()) {
      return;
    }
    if (has_more_range_chunks(map, kMaxDroppedChunkCount)) {
      state.unused_maps.insert(id);
      return;
    }
    state.unused_maps.erase(id);
    unreference_objects(state, map);
    next = release_parent(state, map);
    state.maps.erase(id);
  }
}

}  // namespace

MapState& modify_map(ShardState& state, MapId id) {
  if (state.observer != nullptr) {
    state.observer->record_map_change(id);
  }
  return state.maps.get_mutable(id);
}

void add_chunk(ShardState& state, MapState& map, uint64_t table, const Chunk& chunk) {
  state.references.add_chunk(chunk, {map.id, table});
  get_chunk_table(map, table).insert(chunk);
}

void remove_chunks(ShardState& state, ChunkTable& table, const std::set<ObjectId>& ids) {
  for (const ObjectId id : ids) {
    unreference_chunk(state, table.find(id).value());
  }
  table.erase(ids);
}

void replace_chunk(ShardState& state, const Chunk& chunk) {
  const ObjectOwner owner = *state.references.find_owner(chunk.id);
  ChunkTable& table = get_chunk_table(modify_map(state, owner.map), owner.table);
  const Chunk previous = table.find(chunk.id).value();
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    const FragmentId fragment = previous.get_fragment_id(state.shard, index);
    if (fragment != chunk.get_fragment_id(state.shard, index)) {
      report_unreferenced(state, previous.placement[index], fragment);
    }
  }
  state.references.remove_chunk(previous);
  state.references.add_chunk(chunk, owner);
  table.replace(chunk);
}

void remove_segments(ShardState& state, MapState& map, Version version) {
  HashSet<ObjectId> pinned_segments;
  for (const auto& [index, range] : map.ranges) {
    for (const proto::PinnedSegment& pin : range->pinned_segments) {
      pinned_segments.insert(from_proto(pin.segment().id()));
    }
  }
  const auto is_destaged = [&](const TailSegment& entry) {
    return entry.last_version <= version && !pinned_segments.contains(entry.segment.id);
  };
  for (const TailSegment& entry : map.segments) {
    if (!is_destaged(entry)) {
      continue;
    }
    state.references.remove_segment(entry.segment);
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      report_unreferenced(state, entry.segment.placement[index],
                          {entry.segment.id, state.shard, index});
    }
  }
  std::erase_if(map.segments, is_destaged);
}

void retain_version(ShardState& state, MapId map, Version version) {
  ++modify_map(state, map).retained_versions[version];
}

void retain_parent_version(ShardState& state, MapId map, Version version) {
  retain_version(state, map, version);
  if (state.maps.get(map).chain_depth >= kMaxChainDepth) {
    start_flattening(state, map);
  }
}

void start_flattening(ShardState& state, MapId map) {
  MapState& modified = modify_map(state, map);
  if (!modified.parent) {
    return;
  }
  modified.chain_depth = 0;
  if (!modified.flattening) {
    begin_flattening(state, modified, std::nullopt);
    return;
  }
  if (!modified.flattening->base) {
    modified.flattening->removed_shard = ShardId();
    return;
  }
  // What the partial flattening has copied stays valid.
  const Flattening partial =
      std::exchange(*modified.flattening, Flattening{modified.flattening->version});
  release_version(state, partial.base.value().map, partial.base.value().version);
}

void start_partial_flattening(ShardState& state, MapId map, const MapReference& base) {
  const MapState* child = &state.maps.get(map);
  if (child->flattening || child->parent == base) {
    return;
  }
  for (; child->parent && child->pin_owner == VolumeId();
       child = &state.maps.get(child->parent->map)) {
    if (const MapReference& parent = *child->parent;
        parent.shard == base.shard && parent.map == base.map && parent.version >= base.version &&
        state.maps.get(base.map).retained_versions.contains(base.version)) {
      retain_version(state, base.map, base.version);
      begin_flattening(state, modify_map(state, map), base);
      return;
    }
  }
}

void start_flattenings(ShardState& state, const std::set<MapId>& maps, ShardId removed_shard) {
  std::set<MapId> bases;
  for (const MapId id : maps) {
    // The flattenings continue through the siblings that `maps` omits.
    const MapState* base = find_next_sibling(state, state.maps.get(id), removed_shard);
    while (base != nullptr && bases.insert(base->id).second && base->first_sibling != MapId()) {
      base = find_next_sibling(state, *base, removed_shard);
    }
  }
  for (const MapId id : maps) {
    // The end of another flattening may have dropped a map.
    const MapState* const map = state.maps.find(id);
    if (map == nullptr) {
      continue;
    }
    if (!map->is_unused() && !bases.contains(id) &&
        !(map->flattening && is_qualified_identifier(map->pin_owner.value))) {
      start_shared_flattening(state, id, removed_shard);
    }
    if (const MapState* const started = state.maps.find(id);
        started != nullptr && started->flattening && removed_shard == ShardId()) {
      modify_map(state, id).flattening.value().removed_shard = ShardId();
    }
  }
}

void cancel_flattening(ShardState& state, MapId map) {
  const Flattening flattening =
      std::exchange(modify_map(state, map).flattening, std::nullopt).value();
  if (flattening.base) {
    release_version(state, flattening.base->map, flattening.base->version);
  }
  release_version(state, map, flattening.version);
}

bool can_advance_flattening_version(const MapState& map) {
  const Version version = map.flattening.value().version;
  return version != map.version && map.retained_versions.at(version) == 1;
}

// A later version inherits a subset of the blocks, so the edits of earlier jobs stay valid.
void advance_flattening_version(ShardState& state, MapId map) {
  MapState& modified = modify_map(state, map);
  if (!can_advance_flattening_version(modified)) {
    return;
  }
  Version& version = modified.flattening.value().version;
  const auto next = modified.retained_versions.upper_bound(version);
  const Version next_version =
      next == modified.retained_versions.end() ? modified.version : next->first;
  decrement_retention(modified, std::exchange(version, next_version));
  retain_version(state, map, next_version);
}

void finish_flattening(ShardState& state, MapId map) {
  MapState& modified = modify_map(state, map);
  const Flattening flattening = std::exchange(modified.flattening, std::nullopt).value();
  decrement_retention(modified, flattening.version);
  ++modified.release_count;  // Compaction can now drop zero entries.
  ++modified.edit_count;
  if (flattening.base) {
    // Those of release 0.2.0 name no parent, and would stay current.
    for (auto& [version, measurement] : modified.measurements) {
      *measurement.mutable_parent_reference() = to_proto(modified.parent.value());
    }
  }
  const bool has_sibling_base = flattening.base && modified.pin_owner != VolumeId();
  const std::optional<MapId> former_parent = release_parent(state, modified);
  modify_map(state, map).parent = flattening.base;  // It takes over the retention.
  if (flattening.base && former_parent != flattening.base->map) {
    const MapState& child = state.maps.get(map);
    const MapState& base = state.maps.get(flattening.base->map);
    // A link that replaces only narrowings does not count either.
    if (child.chain_depth != base.chain_depth ||
        child.range_block_count >= base.range_block_count) {
      set_chain_depth(state, map, base.chain_depth + 1);
    }
  }
  if (!flattening.base) {
    set_chain_depth(state, map, 0);
  }
  drop_unused_maps(state, former_parent);
  if (has_sibling_base) {
    continue_with_sibling(state, flattening);
  }
}

void release_version(ShardState& state, MapId map, Version version) {
  decrement_retention(modify_map(state, map), version);
  drop_unused_maps(state, map);
}

void make_map_unwritable(ShardState& state, MapId map) {
  MapState& modified = modify_map(state, map);
  modified.is_writable = false;
  ++modified.release_count;
  drop_unused_maps(state, map);
}

void shrink_unused_maps(ShardState& state) {
  for (size_t removed_count = 0; removed_count < kStepChunkCount && !state.unused_maps.empty();) {
    MapState& map = modify_map(state, *state.unused_maps.begin());
    removed_count += remove_ranges(state, map, kStepChunkCount - removed_count);
    ++map.edit_count;
    drop_unused_maps(state, map.id);
  }
}

void release_pin(ShardState& state, VolumeId clone) {
  if (const PinState* const pin = state.pins.find(clone)) {
    release_version(state, pin->map, pin->version);
  }
  erase_pin(state, clone);
}

void raise_watermark(ShardState& state, SessionId session, uint64_t watermark) {
  uint64_t& current = state.sessions.get_mutable(session).watermark;
  current = std::max(current, watermark);
}

void end_lease(ShardState& state, AttachmentId attachment) {
  AttachmentState& modified = state.attachments.get_mutable(attachment);
  modified.is_held = false;
  state.current_leases.erase({modified.session, attachment});
  if (modified.target.snapshot.empty()) {
    MapState& map = modify_map(state, state.volumes.get(modified.target.volume).map);
    map.epoch = map.epoch + 1;
    map.holder = SessionId();
  }
}

void revoke_lease(ShardState& state, AttachmentId id) {
  end_lease(state, id);
  const AttachmentState& attachment = state.attachments.get(id);
  const LeaseId lease{id, attachment.epoch};
  state.sessions.get_mutable(attachment.session).revoked_leases[lease] = {attachment.target};
  state.draining_targets.insert(attachment.target);
  if (state.observer != nullptr) {
    state.observer->record_revocation(attachment.session, lease);
  }
}

void revoke_volume_lease(ShardState& state, const VolumeState& volume) {
  if (const AttachmentState* const attachment = state.attachments.find(volume.attachment);
      attachment != nullptr && attachment->is_held) {
    revoke_lease(state, volume.attachment);
  }
}

void finish_draining(ShardState& state, const AttachmentTarget& target) {
  state.draining_targets.erase(state.draining_targets.find(target));
  if (state.observer != nullptr) {
    state.observer->record_lease_end();
  }
}

}  // namespace caldera
