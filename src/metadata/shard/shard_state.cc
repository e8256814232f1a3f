#include "metadata/shard/shard_state.h"

#include <algorithm>

#include "protocol/request_id.h"
#include "protocol/trash_name.h"

namespace caldera {

const SnapshotState* VolumeState::find_snapshot(std::string_view snapshot_name) const {
  const auto& index = snapshots.get<SnapshotsByName>();
  const auto position = index.find(snapshot_name);
  return position == index.end() ? nullptr : &*position;
}

std::vector<AttachmentId> VolumeState::list_attachments() const {
  std::vector<AttachmentId> attachments{attachment};
  for (const SnapshotState& snapshot : snapshots) {
    attachments.push_back(snapshot.attachment);
  }
  std::erase(attachments, AttachmentId());
  return attachments;
}

SnapshotState& VolumeState::get_mutable_snapshot(std::string_view snapshot_name) {
  const SnapshotState* const snapshot = find_snapshot(snapshot_name);
  CALDERA_ASSERT(snapshot != nullptr);
  return const_cast<SnapshotState&>(*snapshot);  // SnapshotList is const only to protect the name.
}

bool ShardState::is_garbage(const FragmentId& fragment) const {
  return fragment.shard == shard && !references.find_object(fragment) &&
         is_past_watermark(fragment.object) && !sources.is_retained(fragment);
}

bool ShardState::is_past_watermark(ObjectId object) const {
  const SessionState* const session = sessions.find(object.session);
  return session != nullptr ? object.sequence < session->watermark
                            : history.includes_position(object.session.value);
}

std::optional<Chunk> ShardState::find_chunk(ObjectId id) const {
  const ObjectOwner* const owner = references.find_owner(id);
  if (owner == nullptr || owner->table == ObjectOwner::kTailSegments) {
    return std::nullopt;
  }
  const MapState& map = maps.get(owner->map);
  return owner->table == ObjectOwner::kTailChunks ? map.tail_chunks.find(id)
                                                  : map.ranges.get(owner->table).chunks.find(id);
}

std::set<MapId> ShardState::list_inheriting_maps(const VolumeState& volume) const {
  std::set<MapId> result;
  if (maps.get(volume.map).parent) {
    result.insert(volume.map);
  }
  for (const SnapshotState& snapshot : volume.snapshots) {
    const MapState* map = &maps.get(snapshot.map);
    // A parent without a pin is that of a rollback, and so in this shard.
    while (map->parent && map->pin_owner == VolumeId()) {
      map = &maps.get(map->parent->map);
    }
    if (map->parent) {
      result.insert(map->id);
    }
  }
  return result;
}

std::vector<AttachmentId> ShardState::list_held_attachments(SessionId session) const {
  std::vector<AttachmentId> held;
  for (auto lease = current_leases.lower_bound({session, AttachmentId()});
       lease != current_leases.end() && lease->first == session; ++lease) {
    held.push_back(lease->second);
  }
  return held;
}

bool ShardState::is_drained(VolumeId volume) const {
  const auto target = draining_targets.lower_bound({.volume = volume});
  return target == draining_targets.end() || target->volume != volume;
}

std::string ShardState::format_target(const AttachmentTarget& target) const {
  const std::string& volume = volumes.get(target.volume).name;
  return target.snapshot.empty() ? volume : fmt::format("{}@{}", volume, target.snapshot);
}

Status ShardState::check_detached(AttachmentId id) const {
  if (const AttachmentState* const attachment = attachments.find(id)) {
    return make_error(ErrorCode::kConflict, "{} is attached at {}",
                      format_target(attachment->target), attachment->gateway);
  }
  return {};
}

Result<const SessionState*> ShardState::get_session(SessionId id) const {
  if (const SessionState* const session = sessions.find(id)) {
    return session;
  }
  return make_error(ErrorCode::kSessionClosed, "session {} of shard {} is closed", id, shard);
}

Result<const MapState*> ShardState::get_map(MapId id) const {
  if (const MapState* const map = maps.find(id); map != nullptr && !map->is_unused()) {
    return map;
  }
  return make_error(ErrorCode::kNotFound, "map {} does not exist in shard {}", id, shard);
}

Result<const VolumeState*> ShardState::get_volume(VolumeId id) const {
  if (const VolumeState* const volume = volumes.find(id);
      volume != nullptr && !is_trash_name(volume->name)) {
    return volume;
  }
  return make_error(ErrorCode::kNotFound, "volume {} does not exist in shard {}", id, shard);
}

Result<const SnapshotState*> ShardState::get_snapshot(const proto::Target& target) const {
  ASSIGN_OR_RETURN(const VolumeState* const volume, get_volume(VolumeId(target.volume())));
  if (const SnapshotState* const snapshot = volume->find_snapshot(target.snapshot());
      snapshot != nullptr && !is_after_request(snapshot->request_index, request_index)) {
    return snapshot;
  }
  return make_error(ErrorCode::kNotFound, "snapshot {}@{} does not exist", volume->name,
                    target.snapshot());
}

AttachmentTarget from_proto(const proto::Target& message) {
  return {VolumeId(message.volume()), message.snapshot()};
}

proto::Target to_proto(const AttachmentTarget& target) {
  proto::Target message;
  message.set_volume(target.volume.value);
  message.set_snapshot(target.snapshot);
  return message;
}

LeaseId from_proto(const proto::AttachmentLease& message) {
  return {AttachmentId(message.attachment()), Epoch(message.epoch())};
}

proto::AttachmentLease to_proto(LeaseId lease) {
  proto::AttachmentLease message;
  message.set_attachment(lease.attachment.value);
  message.set_epoch(lease.epoch.value);
  return message;
}

}  // namespace caldera
