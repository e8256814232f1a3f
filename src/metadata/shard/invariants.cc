#include "metadata/shard/invariants.h"

namespace caldera {
namespace {

// Returns kCorrupt unless `condition` holds for the `kind` of element with the identifier `id`.
#define REQUIRE_INVARIANT(condition, kind, id)                                               \
  if (!(condition)) {                                                                        \
    return make_error(ErrorCode::kCorrupt, "shard {} violates the invariant '{}' for {} {}", \
                      state.shard, #condition, kind, id);                                    \
  }

using RetentionCounts = std::map<std::pair<MapId, Version>, uint32_t>;

bool has_owner(const ShardState& state, ObjectId object, ObjectOwner expected_owner) {
  const ObjectOwner* const owner = state.references.find_owner(object);
  return owner != nullptr && *owner == expected_owner;
}

Status check_tail(const ShardState& state, const MapState& map) {
  Version previous_version = map.destaged_version;
  for (const MapEntry& entry : map.tail) {
    REQUIRE_INVARIANT(entry.version > previous_version, "map", map.id)
    previous_version = entry.version;
    const ObjectOwner* const owner = state.references.find_owner(entry.object);
    REQUIRE_INVARIANT(entry.kind == EntryKind::kZero || (owner != nullptr && owner->map == map.id),
                      "map", map.id)
  }
  REQUIRE_INVARIANT(previous_version <= map.version, "map", map.id)
  return {};
}

// An object that the reference index lacks would be deleted as garbage.
Status check_objects(const ShardState& state) {
  uint64_t segment_count = 0;
  uint64_t chunk_count = 0;
  const auto check_chunks = [&](const ChunkTable& chunks, ObjectOwner owner) -> Status {
    for (const Chunk& chunk : chunks) {
      REQUIRE_INVARIANT(has_owner(state, chunk.id, owner), "chunk", chunk.id)
    }
    chunk_count += chunks.size();
    return {};
  };
  for (const auto& [id, map] : state.maps) {
    for (const TailSegment& entry : map->segments) {
      REQUIRE_INVARIANT(has_owner(state, entry.segment.id, {id, ObjectOwner::kTailSegments}),
                        "segment", entry.segment.id)
    }
    segment_count += map->segments.size();
    RETURN_IF_ERROR(check_chunks(map->tail_chunks, {id, ObjectOwner::kTailChunks}));
    for (const auto& [index, range] : map->ranges) {
      REQUIRE_INVARIANT(!range->runs.empty(), "map", id)
      RETURN_IF_ERROR(check_chunks(range->chunks, {id, index}));
    }
  }
  REQUIRE_INVARIANT(segment_count == state.references.get_segment_count(), "count", segment_count)
  REQUIRE_INVARIANT(chunk_count == state.references.get_chunk_count(), "count", chunk_count)
  return {};
}

Status check_maps(const ShardState& state) {
  uint64_t tail_entry_count = 0;
  for (const auto& [id, map] : state.maps) {
    REQUIRE_INVARIANT(id.value <= state.last_identifier, "map", id)
    REQUIRE_INVARIANT(map->is_unused() == state.unused_maps.contains(id), "map", id)
    REQUIRE_INVARIANT(map->holder == SessionId() || state.sessions.contains(map->holder), "map", id)
    RETURN_IF_ERROR(check_tail(state, *map));
    tail_entry_count += map->tail.size();
  }
  REQUIRE_INVARIANT(tail_entry_count == state.tail_entry_count, "count", tail_entry_count)
  return {};
}

RetentionCounts count_required_retentions(const ShardState& state) {
  RetentionCounts counts;
  for (const auto& [id, volume] : state.volumes) {
    for (const SnapshotState& snapshot : volume->snapshots) {
      ++counts[{snapshot.map, snapshot.version}];
    }
    if (const auto& snapshot = volume->prepared_snapshot) {
      ++counts[{snapshot->map, snapshot->version}];
    }
  }
  for (const auto& [clone, pin] : state.pins) {
    ++counts[{pin->map, pin->version}];
  }
  for (const auto& [id, map] : state.maps) {
    if (const auto& parent = map->parent;
        parent && map->pin_owner == VolumeId() && !parent->is_severed()) {
      ++counts[{parent->map, parent->version}];
    }
    if (const auto& flattening = map->flattening) {
      ++counts[{id, flattening->version}];
      if (const auto& base = flattening->base) {
        ++counts[{base->map, base->version}];
      }
    }
  }
  return counts;
}

// Compaction drops the data of a version as soon as its retention count is 0.
Status check_retentions(const ShardState& state) {
  for (const auto& [key, required_count] : count_required_retentions(state)) {
    const auto& [id, version] = key;
    REQUIRE_INVARIANT(state.maps.contains(id), "retained map", id)
    const auto& counts = state.maps.get(id).retained_versions;
    REQUIRE_INVARIANT(counts.contains(version) && counts.at(version) >= required_count,
                      "retained map", id)
  }
  return {};
}

Status check_volumes(const ShardState& state) {
  for (const auto& [id, volume] : state.volumes) {
    const MapState* const map = state.maps.find(volume->map);
    REQUIRE_INVARIANT(map != nullptr && map->is_writable, "volume", id)
    REQUIRE_INVARIANT(
        volume->attachment == AttachmentId() || state.attachments.contains(volume->attachment),
        "volume", id)
  }
  return {};
}

Status check_attachments(const ShardState& state) {
  size_t held_count = 0;
  for (const auto& [id, attachment] : state.attachments) {
    REQUIRE_INVARIANT(state.volumes.contains(attachment->target.volume), "attachment", id)
    if (attachment->is_held) {
      ++held_count;
      REQUIRE_INVARIANT(state.sessions.contains(attachment->session), "attachment", id)
      REQUIRE_INVARIANT(state.current_leases.contains({attachment->session, id}), "attachment", id)
    }
  }
  REQUIRE_INVARIANT(held_count == state.current_leases.size(), "count", held_count)
  return {};
}

// A volume is in at most one shard, and no attachment is both here and redirected.
Status check_moves(const ShardState& state) {
  size_t pending_count = 0;
  for (const auto& [id, move] : state.moves) {
    const bool has_left = move->destination() != state.shard.value;
    REQUIRE_INVARIANT(!has_left || !state.volumes.contains(id), "volume", id)
    REQUIRE_INVARIANT(move->is_pending() == state.pending_exports.contains(id), "volume", id)
    REQUIRE_INVARIANT(!move->is_pending() || (has_left && move->has_exported()), "volume", id)
    pending_count += move->is_pending() ? 1 : 0;
  }
  REQUIRE_INVARIANT(pending_count == state.pending_exports.size(), "count", pending_count)
  for (const auto& [id, volume] : state.moved_attachments) {
    REQUIRE_INVARIANT(state.moves.contains(*volume) && !state.attachments.contains(id),
                      "attachment", id)
  }
  return {};
}

}  // namespace

Status check_invariants(const ShardState& state) {
  RETURN_IF_ERROR(check_objects(state));
  RETURN_IF_ERROR(check_maps(state));
  RETURN_IF_ERROR(check_retentions(state));
  RETURN_IF_ERROR(check_volumes(state));
  RETURN_IF_ERROR(check_moves(state));
  return check_attachments(state);
}

}  // namespace caldera
