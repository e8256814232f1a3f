// A move transfers no fragment and no map entry. The source keeps the volume's maps and pins the
// versions that are in use. The destination continues in children of those versions, as in a clone.
#include <algorithm>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "metadata/shard/checkpoint.h"
#include "metadata/shard/commands.h"
#include "metadata/shard/move_records.h"
#include "metadata/shard/mutations.h"
#include "protocol/volume_move.h"

namespace caldera::commands {
namespace {

namespace records = proto::shard_log;

// An import is one log entry. Both limits are part of the log format.
constexpr size_t kMaxMovedSnapshotCount = 4096;
constexpr size_t kMaxMovedRecordSize = 4 * kMiB;

VolumeId allocate_pin_owner(ShardState& state) {
  return VolumeId(qualify_identifier(state.shard, ++state.last_identifier));
}

void notify_export_change(const ShardState& state) {
  if (state.observer != nullptr) {
    state.observer->record_export_change();
  }
}

Status check_movable(const ShardState& state, VolumeId id, uint64_t operation) {
  const VolumeState& volume = state.volumes.get(id);
  if (operation < state.min_export_operation || state.history.is_reclamation_suspended()) {
    return make_error(ErrorCode::kConflict,
                      "volume '{}' cannot move after a recovery of the metadata: run 'caldera "
                      "metadata resume-reclamation' first",
                      volume.name);
  }
  if (volume.prepared_snapshot) {
    return make_error(ErrorCode::kConflict, "a snapshot of volume '{}' is unfinished", volume.name);
  }
  if (volume.snapshots.size() > kMaxMovedSnapshotCount) {
    return make_error(ErrorCode::kConflict,
                      "volume '{}' has {} snapshots, and a move takes at most {}", volume.name,
                      volume.snapshots.size(), kMaxMovedSnapshotCount);
  }
  size_t size = encode_volume_record(id, volume).ByteSizeLong();
  for (const AttachmentId attachment : volume.list_attachments()) {
    size += encode_attachment_record(attachment, state.attachments.get(attachment)).ByteSizeLong();
  }
  if (size > kMaxMovedRecordSize) {
    return make_error(ErrorCode::kConflict,
                      "volume '{}' and its attachments have {} bytes of metadata, and a move takes "
                      "at most {}: detach its snapshots",
                      volume.name, size, kMaxMovedRecordSize);
  }
  return {};
}

// Removes one volume from the state, and describes it in a MoveRecord.
class VolumeExport {
 public:
  VolumeExport(ShardState& state, VolumeId id, records::MoveRecord& move)
      : state_(state), id_(id), volume_(state.volumes.get(id)), move_(move) {}

  void export_volume() {
    records::VolumeRecord& record = *move_.mutable_exported()->mutable_volume();
    record = encode_volume_record(id_, volume_);
    export_attachments();
    for (const SnapshotState& snapshot : volume_.snapshots) {
      ++snapshot_counts_[snapshot.map];
    }
    add_map(volume_.map, state_.maps.get(volume_.map).version);
    for (const SnapshotState& snapshot : volume_.snapshots) {
      add_map(snapshot.map, snapshot.version);
    }
    const std::map<Key, uint64_t> indexes = write_maps();
    record.set_map(indexes.at(make_key(volume_.map, state_.maps.get(volume_.map).version)));
    record.set_attachment(qualify_attachment(record.attachment()));
    for (records::VolumeRecord::Snapshot& snapshot : *record.mutable_snapshots()) {
      const MapReference origin{state_.shard, MapId(snapshot.map()), Version(snapshot.version())};
      if (!snapshot.has_origin()) {
        *snapshot.mutable_origin() = to_proto(origin);
      }
      const Key key = make_key(origin.map, origin.version);
      snapshot.set_map(indexes.at(key));
      snapshot.set_version(maps_.at(key).version());
      snapshot.set_attachment(qualify_attachment(snapshot.attachment()));
    }
    remove_volume();
  }

 private:
  using Key = std::pair<MapId, Version>;

  uint64_t qualify_attachment(uint64_t id) const { return qualify_identifier(state_.shard, id); }

  // All versions of a map without entries show the same data, and they have only one pin.
  Key make_key(MapId id, Version version) const {
    const MapState& map = state_.maps.get(id);
    return {id, can_transfer_pin(map) ? map.version : version};
  }

  // Whether the destination can take over the link to the parent, so that the chain does not grow.
  bool can_transfer_pin(const MapState& map) const {
    if (!map.has_no_entries() || map.flattening || !map.parent || map.parent->is_severed() ||
        !is_qualified_identifier(map.pin_owner.value)) {
      return false;
    }
    uint32_t retention_count = 0;
    for (const auto& [version, count] : map.retained_versions) {
      retention_count += count;
    }
    return retention_count == (snapshot_counts_.contains(map.id) ? snapshot_counts_.at(map.id) : 0);
  }

  // The holder resumes in the destination, under the next epoch.
  void export_attachments() {
    for (const AttachmentId id : volume_.list_attachments()) {
      const bool was_held = state_.attachments.get(id).is_held;
      if (was_held) {
        revoke_lease(state_, id);
      }
      AttachmentState& attachment = state_.attachments.get_mutable(id);
      attachment.session = SessionId();
      if (was_held) {
        attachment.destination_address = attachment.holder_address;
      }
      *move_.mutable_exported()->add_attachments() =
          encode_attachment_record(AttachmentId(qualify_attachment(id.value)), attachment);
      state_.attachments.erase(id);
      state_.moved_attachments.insert(id, id_);
    }
  }

  // The new map keeps the version, because the gateway resolves an unanswered commit by the version
  // that its next lease finds. It is 0 only for a map that needs no parent.
  void add_map(MapId id, Version version) {
    const Key key = make_key(id, version);
    const auto [position, is_new] = maps_.try_emplace(key);
    if (!is_new) {
      return;
    }
    records::MovedVolume::Map& added = position->second;
    const MapState& map = state_.maps.get(id);
    added.set_block_count(map.block_count);
    added.set_range_block_count(map.range_block_count);
    added.set_epoch(map.epoch.value);
    added.set_version(key.second.value);
    if (can_transfer_pin(map)) {
      *added.mutable_parent() = to_proto(map.parent.value());
      added.set_pin_owner(map.pin_owner.value);
      added.set_chain_depth(map.chain_depth);
      transferred_maps_.insert(id);
    } else if (key.second != Version() && (map.parent || !map.has_no_entries())) {
      const VolumeId pin_owner = allocate_pin_owner(state_);
      state_.pins.insert(pin_owner, {id, key.second, map.block_count * kBlockSize});
      retain_parent_version(state_, id, key.second);
      *added.mutable_parent() = to_proto(MapReference{state_.shard, id, key.second});
      added.set_pin_owner(pin_owner.value);
      added.set_chain_depth(state_.maps.get(id).chain_depth + 1);
      // The volume's own map comes first.
      move_.set_data_pin(move_.data_pin() == 0 ? pin_owner.value : move_.data_pin());
    }
  }

  // The destination flattens each map against its predecessor. A key may be repeated.
  std::vector<Key> list_ordered_keys() const {
    std::vector<Key> keys;
    if (state_.format_version < kFormatVersion5) {
      std::ranges::copy(std::views::keys(maps_), std::back_inserter(keys));
      std::ranges::sort(keys, {}, [&](const Key& key) {
        return std::pair(from_proto(maps_.at(key).parent()), key);
      });
      return keys;
    }
    const Key head = make_key(volume_.map, state_.maps.get(volume_.map).version);
    for (const SnapshotState& snapshot : volume_.snapshots) {
      keys.push_back(make_key(snapshot.map, snapshot.version));
    }
    std::erase(keys, head);
    keys.push_back(head);
    return keys;
  }

  // Returns the index of each map.
  std::map<Key, uint64_t> write_maps() {
    std::map<Key, uint64_t> indexes;
    for (const Key& key : list_ordered_keys()) {
      if (indexes.emplace(key, move_.exported().maps_size()).second) {
        *move_.mutable_exported()->add_maps() = maps_.at(key);
      }
    }
    return indexes;
  }

  void remove_volume() {
    for (const MapId id : transferred_maps_) {
      MapState& map = modify_map(state_, id);
      map.parent.reset();
      map.pin_owner = VolumeId();
    }
    for (const SnapshotState& snapshot : volume_.snapshots) {
      release_version(state_, snapshot.map, snapshot.version);
    }
    make_map_unwritable(state_, volume_.map);
    state_.volumes.erase(id_);
    if (id_ >= state_.creation_watermark) {
      state_.volume_tombstones.insert(id_);
    }
  }

  ShardState& state_;
  VolumeId id_;
  VolumeState volume_;
  records::MoveRecord& move_;
  std::map<MapId, uint32_t> snapshot_counts_;
  std::map<Key, records::MovedVolume::Map> maps_;
  std::set<MapId> transferred_maps_;
};

Status export_volume(ShardState& state, VolumeId id, const records::ExportVolumesRequest& request) {
  if (const records::MoveRecord* const move = state.moves.find(id);
      move != nullptr && move->operation() == request.operation()) {
    return {};
  }
  if (!state.volumes.contains(id)) {
    return make_error(ErrorCode::kNotFound, "volume {} does not exist in shard {}", id,
                      state.shard);
  }
  if (request.destination() == state.shard.value) {
    return {};
  }
  RETURN_IF_ERROR(admit_operation(state, id, request.operation()));
  RETURN_IF_ERROR(check_movable(state, id, request.operation()));
  records::MoveRecord move;
  move.set_volume(id.value);
  move.set_operation(request.operation());
  move.set_destination(request.destination());
  move.set_is_pending(true);
  VolumeExport(state, id, move).export_volume();
  state.moves.insert(id, std::move(move));
  state.pending_exports.insert(id);
  notify_export_change(state);
  return {};
}

// Returns, for each map, the smallest size that shows it. It has no data beyond that size.
std::vector<uint64_t> list_min_sizes(const records::MovedVolume& moved) {
  std::vector<uint64_t> sizes(moved.maps_size(), UINT64_MAX);
  sizes.at(moved.volume().map()) = moved.volume().size_bytes();
  for (const records::VolumeRecord::Snapshot& snapshot : moved.volume().snapshots()) {
    sizes.at(snapshot.map()) = std::min(sizes.at(snapshot.map()), snapshot.size_bytes());
  }
  return sizes;
}

// Returns the identifier of the first map.
MapId import_maps(ShardState& state, const records::MovedVolume& moved) {
  const MapId first_id(moved.maps_size() == 1
                           ? state.last_identifier + 1
                           : round_up(state.last_identifier + 1, kSiblingGroupSize));
  state.last_identifier = first_id.value + moved.maps_size() - 1;
  const std::vector<uint64_t> sizes = list_min_sizes(moved);
  MapId first_sibling;
  for (MapId id = first_id; const records::MovedVolume::Map& map : moved.maps()) {
    // A flattening ends at the size of its map, so no ancestor may have data beyond the size of any
    // descendant. A snapshot that is smaller than its predecessor therefore starts new siblings.
    if (const size_t index = id.value - first_id.value;
        state.format_version >= kFormatVersion5 &&
        (index == 0 || sizes[index] < sizes[index - 1])) {
      first_sibling = id;
    }
    state.maps.insert(
        id, {.id = id,
             .block_count = map.block_count(),
             .range_block_count = map.range_block_count(),
             .parent = map.has_parent() ? std::optional(from_proto(map.parent())) : std::nullopt,
             .pin_owner = VolumeId(map.pin_owner()),
             .first_sibling = first_sibling,
             .chain_depth = map.chain_depth(),
             .is_writable = id == first_id + moved.volume().map(),
             .epoch = Epoch(map.epoch()),
             .version = Version(map.version()),
             .destaged_version = Version(map.version())});
    modify_map(state, id);
    // From version 5 on, a recovery also sends exports to shards that an earlier one has recovered.
    if (state.format_version >= kFormatVersion5 ? state.history.is_reclamation_suspended()
                                                : state.history.is_reconciling()) {
      rename_move_pin(state, id);
    }
    id = id + 1;
  }
  return first_id;
}

void import_volume(ShardState& state, const records::MovedVolume& moved) {
  records::VolumeRecord volume = moved.volume();
  const VolumeId id(volume.id());
  const records::MoveRecord* const previous = state.moves.find(id);
  // The volume exists only if a recovery has returned the shard to an earlier stay of it. That
  // recovery renumbers the copy, and then repeats the import.
  if ((previous != nullptr && previous->operation() >= volume.last_operation()) ||
      volume.last_operation() < state.min_import_operation || state.volumes.contains(id)) {
    return;
  }
  const MapId first_map = import_maps(state, moved);
  volume.set_map(first_map.value + volume.map());
  for (records::VolumeRecord::Snapshot& snapshot : *volume.mutable_snapshots()) {
    snapshot.set_map(first_map.value + snapshot.map());
    retain_version(state, MapId(snapshot.map()), Version(snapshot.version()));
  }
  insert_volume_record(state, volume);
  for (const records::AttachmentRecord& attachment : moved.attachments()) {
    insert_attachment_record(state, attachment);
    state.moved_attachments.erase(AttachmentId(attachment.id()));
  }
  // If the pin of the previous export returns, the data depend on no other shard.
  const bool has_returned_pin =
      previous != nullptr && std::ranges::count(moved.maps(), previous->data_pin(),
                                                &records::MovedVolume::Map::pin_owner) != 0;
  record_volume_location(state, id, state.shard, volume.last_operation(),
                         /*keeps_export=*/!has_returned_pin);
  notify_export_change(state);
}

// Returns the confirmed exports whose data are still pinned, or the others.
std::vector<VolumeId> list_confirmed_exports(const ShardState& state, bool has_data) {
  std::vector<VolumeId> volumes;
  for (const auto& [id, move] : state.moves) {
    if (move->has_exported() && !move->is_pending() &&
        has_exported_data(state, *move) == has_data) {
      volumes.push_back(id);
    }
  }
  return volumes;
}

}  // namespace

Result<proto::BatchResponse> export_volumes(ShardState& state,
                                            const records::ExportVolumesRequest& request) {
  if (request.operation() == 0 || request.destination() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "operation={} and destination={} must not be 0",
                      request.operation(), request.destination());
  }
  return apply_batch(state, request.volumes(), [&](ShardState& modified, uint64_t volume) {
    return export_volume(modified, VolumeId(volume), request);
  });
}

Result<proto::Empty> import_volumes(ShardState& state,
                                    const records::ImportVolumesRequest& request) {
  for (const records::MovedVolume& moved : request.volumes()) {
    import_volume(state, moved);
  }
  return proto::Empty();
}

Result<proto::Empty> confirm_exports(ShardState& state, const records::ConfirmExports& request) {
  for (const records::ConfirmExports::Item& item : request.items()) {
    const VolumeId id(item.volume());
    if (state.pending_exports.contains(id) && state.moves.get(id).operation() == item.operation()) {
      records::MoveRecord& move = state.moves.get_mutable(id);
      move.set_is_pending(false);
      remove_attachments(*move.mutable_exported());
      state.pending_exports.erase(id);
    }
  }
  for (const VolumeId id : list_confirmed_exports(state, /*has_data=*/false)) {
    remove_export(state, id);
  }
  notify_export_change(state);
  return proto::Empty();
}

Result<proto::Empty> fence_moves(ShardState& state, const records::FenceMovesRequest& request) {
  state.min_import_operation = std::max(state.min_import_operation, request.min_import_operation());
  if (request.min_export_operation() <= state.min_export_operation) {
    return proto::Empty();
  }
  state.min_export_operation = request.min_export_operation();
  for (const VolumeId id : list_confirmed_exports(state, /*has_data=*/true)) {
    if (!is_superseded_export(id)) {
      state.moves.get_mutable(id).set_is_pending(true);
      state.pending_exports.insert(id);
    }
  }
  notify_export_change(state);
  return proto::Empty();
}

void rename_move_pin(ShardState& state, MapId map) {
  if (is_qualified_identifier(state.maps.get(map).pin_owner.value)) {
    modify_map(state, map).pin_owner = allocate_pin_owner(state);
  }
}

}  // namespace caldera::commands
