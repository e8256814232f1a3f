// The state changes that several commands share. They keep the derived indexes and the observer up
// to date, and expect validated arguments.
#pragma once

#include "metadata/shard/shard_state.h"
#include "protocol/volume_methods.h"

namespace caldera {

// Returns an existing map for modification.
MapState& modify_map(ShardState& state, MapId id);

// Adds `chunk` to the table `table` of `map` (see ObjectOwner), which must exist.
void add_chunk(ShardState& state, MapState& map, uint64_t table, Chunk chunk);

// Unreferences the chunk `id` of `map`.
void remove_chunk(ShardState& state, MapState& map, ObjectId id);

// Replaces the referenced chunk that has the identifier of `chunk`.
void replace_chunk(ShardState& state, const Chunk& chunk);

// Unreferences the segments of `map` that have no entry above `version`.
void remove_segments(ShardState& state, MapState& map, Version version);

void retain_version(ShardState& state, MapId map, Version version);

// These drop each map that is left with no volume and no retained version, with its objects.
void release_version(ShardState& state, MapId map, Version version);
void make_map_unwritable(ShardState& state, MapId map);
void release_pin(ShardState& state, VolumeId clone);

void raise_watermark(ShardState& state, SessionId session, uint64_t watermark);

// Ends the current hold of `attachment`, and fences its commits.
void end_hold(ShardState& state, AttachmentId attachment);

// Records that a revoked hold on `target` no longer serves reads.
void finish_draining(ShardState& state, const AttachmentTarget& target);

// Calls `apply_item(state, item)` for each of `items`, and collects the statuses.
template <typename Items, typename Function>
proto::BatchResponse apply_batch(ShardState& state, const Items& items, Function apply_item) {
  proto::BatchResponse response;
  for (const auto& item : items) {
    *response.add_statuses() = to_item_status(apply_item(state, item));
  }
  return response;
}

}  // namespace caldera
