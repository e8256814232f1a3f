// Maintains ShardState::moves. A record's key is its volume, except for a superseded export: that
// of a volume that has returned, and still inherits from the exported version. Its key is its
// `data_pin`, and it is sent only after a recovery has renumbered it.
#pragma once

#include "metadata/shard/shard_state.h"
#include "protocol/volume_move.h"

namespace caldera {

inline bool is_superseded_export(VolumeId key) { return is_qualified_identifier(key.value); }

// Whether the shard still has the version that the export in `move` inherits from.
bool has_exported_data(const ShardState& state, const proto::shard_log::MoveRecord& move);

// Replaces the record of `volume` with one without an export. From format version 5 on, an export
// with data in this shard stays as a superseded one, unless `keeps_export` is false.
void record_volume_location(ShardState& state, VolumeId volume, ShardId shard, uint64_t operation,
                            bool keeps_export = true);

// The record `key` stays as a redirect, unless it is a superseded export.
void remove_export(ShardState& state, VolumeId key);

void remove_attachments(proto::shard_log::MovedVolume& moved);

}  // namespace caldera
