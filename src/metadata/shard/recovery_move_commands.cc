// The commands with which a recovery separates the copies of a moved volume, and redirects its
// attachments.
#include <cstdint>
#include <utility>

#include "metadata/shard/checkpoint.h"
#include "metadata/shard/commands.h"
#include "metadata/shard/move_records.h"
#include "metadata/shard/mutations.h"

namespace caldera::commands {
namespace {

namespace records = proto::shard_log;
using Renumbering = proto::RenumberVolumesRequest::Item;

// A repository keeps the backups by volume identifier, and so has none of the renumbered copy.
void renumber_record(records::VolumeRecord& volume, const Renumbering& item) {
  if (!item.new_name().empty()) {
    volume.set_name(item.new_name());
  }
  if (volume.id() != item.new_volume()) {
    volume.set_id(item.new_volume());
    for (records::VolumeRecord::Snapshot& snapshot : *volume.mutable_snapshots()) {
      snapshot.clear_backup_repository();
    }
  }
}

Status renumber_present_volume(ShardState& state, const Renumbering& item) {
  const VolumeId id(item.key());
  const VolumeId new_id(item.new_volume());
  // Revoked leases name the volume, and so do the requests that wait for their end.
  if (!state.is_drained(id)) {
    return make_error(ErrorCode::kBusy, "a revoked lease on volume {} is not yet released", id);
  }
  for (const AttachmentId attachment : state.volumes.get(id).list_attachments()) {
    state.attachments.get_mutable(attachment).target.volume = new_id;
  }
  records::VolumeRecord volume = encode_volume_record(id, state.volumes.get(id));
  renumber_record(volume, item);
  state.volumes.erase(id);
  if (id >= state.creation_watermark) {
    state.volume_tombstones.insert(id);
  }
  insert_volume_record(state, volume);
  record_volume_location(state, new_id, state.shard, item.move_operation());
  return {};
}

// With `operation`, the export passes the fence of an earlier recovery in its destination.
void renumber_export(ShardState& state, const Renumbering& item, uint64_t operation) {
  const VolumeId key(item.key());
  records::MoveRecord move = state.moves.get(key);
  remove_export(state, key);
  move.set_volume(item.new_volume());
  move.set_operation(operation);
  records::VolumeRecord& volume = *move.mutable_exported()->mutable_volume();
  renumber_record(volume, item);
  volume.set_last_operation(operation);
  state.moves.insert(VolumeId(item.new_volume()), std::move(move));
}

Status renumber_volume(ShardState& state, const Renumbering& item, uint64_t operation) {
  const VolumeId key(item.key());
  const VolumeId new_id(item.new_volume());
  if (new_id != key && state.moves.contains(new_id)) {
    return {};
  }
  const records::MoveRecord* const move = state.moves.find(key);
  if (operation > state.min_export_operation && new_id != VolumeId() &&
      !state.volumes.contains(new_id) &&
      (move == nullptr ? 0 : move->operation()) == item.move_operation()) {
    if (state.volumes.contains(key)) {
      return renumber_present_volume(state, item);
    }
    if (move != nullptr && move->has_exported() && !move->is_pending()) {
      renumber_export(state, item, operation);
      return {};
    }
  }
  return make_error(ErrorCode::kConflict,
                    "shard {} cannot renumber volume {} to {}: move_operation={} operation={} "
                    "min_export_operation={}",
                    state.shard, key, new_id, item.move_operation(), operation,
                    state.min_export_operation);
}

// A delayed request has no effect on a volume that has since returned, or moved from here again.
void restore_redirect(ShardState& state, const proto::RestoreRedirectsRequest::Item& item) {
  const VolumeId volume(item.volume());
  const AttachmentId attachment(item.attachment());
  if (const records::MoveRecord* const move = state.moves.find(volume);
      !state.volumes.contains(volume) &&
      (move == nullptr || move->operation() < item.move_operation())) {
    record_volume_location(state, volume, ShardId(item.destination()), item.move_operation());
  }
  if (state.moves.contains(volume) && !state.attachments.contains(attachment)) {
    state.moved_attachments.insert(attachment, volume);
  }
}

}  // namespace

Result<proto::BatchResponse> renumber_volumes(ShardState& state,
                                              const proto::RenumberVolumesRequest& request) {
  return apply_batch(state, request.items(), [&](ShardState& modified, const Renumbering& item) {
    return renumber_volume(modified, item, request.operation());
  });
}

Result<proto::Empty> restore_redirects(ShardState& state,
                                       const proto::RestoreRedirectsRequest& request) {
  for (const proto::RestoreRedirectsRequest::Item& item : request.items()) {
    restore_redirect(state, item);
  }
  return proto::Empty();
}

}  // namespace caldera::commands
