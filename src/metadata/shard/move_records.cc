#include "metadata/shard/move_records.h"

#include <algorithm>
#include <cstdint>
#include <utility>

namespace caldera {

namespace records = proto::shard_log;

bool has_exported_data(const ShardState& state, const records::MoveRecord& move) {
  if (!move.has_exported()) {
    return false;
  }
  if (move.data_pin() == 0 || state.pins.contains(VolumeId(move.data_pin()))) {
    return true;
  }
  // A recovery of the destination replaces the pin with one of another name.
  const auto is_retained = [&](const records::MovedVolume::Map& map) {
    const MapReference parent = from_proto(map.parent());
    const MapState* const parent_map = state.maps.find(parent.map);
    return map.pin_owner() == move.data_pin() && parent_map != nullptr &&
           parent_map->retained_versions.contains(parent.version);
  };
  return state.format_version >= kFormatVersion5 &&
         std::ranges::any_of(move.exported().maps(), is_retained);
}

void record_volume_location(ShardState& state, VolumeId volume, ShardId shard, uint64_t operation,
                            bool keeps_export) {
  if (const records::MoveRecord* const previous = state.moves.find(volume);
      state.format_version >= kFormatVersion5 && keeps_export && previous != nullptr &&
      previous->data_pin() != 0 && has_exported_data(state, *previous)) {
    records::MoveRecord superseded = *previous;
    const VolumeId key(superseded.data_pin());
    superseded.set_volume(key.value);
    superseded.set_is_pending(false);
    remove_attachments(*superseded.mutable_exported());
    state.moves.insert(key, std::move(superseded));
  }
  records::MoveRecord move;
  move.set_volume(volume.value);
  move.set_operation(operation);
  move.set_destination(shard.value);
  state.moves.insert(volume, std::move(move));
  // The volume may return before this shard has logged the end of its export.
  state.pending_exports.erase(volume);
}

void remove_export(ShardState& state, VolumeId key) {
  if (is_superseded_export(key)) {
    state.moves.erase(key);
  } else {
    state.moves.get_mutable(key).clear_exported();
  }
}

void remove_attachments(records::MovedVolume& moved) {
  moved.clear_attachments();
  moved.mutable_volume()->clear_attachment();
  for (records::VolumeRecord::Snapshot& snapshot : *moved.mutable_volume()->mutable_snapshots()) {
    snapshot.clear_attachment();
  }
}

}  // namespace caldera
