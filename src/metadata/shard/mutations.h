// The state changes that several commands share. They keep the derived indexes and the observer up
// to date, and expect validated arguments.
#pragma once

#include "metadata/shard/shard_state.h"
#include "protocol/volume_methods.h"

namespace caldera {

// Bounds the maps that a read visits. It is part of the log format.
inline constexpr uint32_t kMaxChainDepth = 16;

// The maps of a moved volume's snapshots share blocks when they are flattened, if their identifiers
// have the same quotient. That bounds the resulting chains. It is part of the log format.
inline constexpr uint64_t kSiblingGroupSize = kMaxChainDepth;

// Returns an existing map for modification.
MapState& modify_map(ShardState& state, MapId id);

// Adds `chunk` to the table `table` of `map` (see ObjectOwner), which must exist.
void add_chunk(ShardState& state, MapState& map, uint64_t table, const Chunk& chunk);

// Unreferences the chunks `ids` of `table`.
void remove_chunks(ShardState& state, ChunkTable& table, const std::set<ObjectId>& ids);

// Replaces the referenced chunk that has the identifier of `chunk`.
void replace_chunk(ShardState& state, const Chunk& chunk);

// Unreferences the segments of `map` that have no entry above `version`, and that no range pins.
void remove_segments(ShardState& state, MapState& map, Version version);

void retain_version(ShardState& state, MapId map, Version version);

// Retains `version` for a new child map. Starts to flatten `map` if its chain has kMaxChainDepth,
// so that all of its children share one copy.
void retain_parent_version(ShardState& state, MapId map, Version version);

// Has no effect if `map` has no parent, or is already being flattened. It replaces a partial
// flattening.
void start_flattening(ShardState& state, MapId map);

// As start_flattening(), but the snapshots of a moved volume keep sharing their blocks. See
// Flattening for `removed_shard`.
void start_flattenings(ShardState& state, const std::set<MapId>& maps, ShardId removed_shard = {});

// Ends the flattening of `map`, which keeps its parent and the blocks that were copied.
void cancel_flattening(ShardState& state, MapId map);

// Has no effect unless `map` is not being flattened, and inherits from `base` through a parent of
// its own volume. `base` must still be retained.
void start_partial_flattening(ShardState& state, MapId map, const MapReference& base);

// Whether advance_flattening_version() would have an effect on `map`, which is being flattened.
bool can_advance_flattening_version(const MapState& map);

// Moves the flattening of `map` to the oldest version that a volume, snapshot or child map shows.
void advance_flattening_version(ShardState& state, MapId map);

// These drop each map that is left with no volume and no retained version, with its objects. A
// large one is left in ShardState::unused_maps.
void release_version(ShardState& state, MapId map, Version version);
void make_map_unwritable(ShardState& state, MapId map);
void release_pin(ShardState& state, VolumeId clone);
void finish_flattening(ShardState& state, MapId map);

// Removes a bounded number of chunks from ShardState::unused_maps, and drops the emptied maps.
void shrink_unused_maps(ShardState& state);

void raise_watermark(ShardState& state, SessionId session, uint64_t watermark);

// Ends the current lease of `attachment`, and fences its commits.
void end_lease(ShardState& state, AttachmentId attachment);

// Fences the holder's commits at once. Its reads may continue until it drains.
void revoke_lease(ShardState& state, AttachmentId id);

// Makes the holder, if any, open the volume again.
void revoke_volume_lease(ShardState& state, const VolumeState& volume);

// Records that a revoked lease on `target` no longer serves reads.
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
