#include <algorithm>
#include <ranges>

#include "metadata/shard/backup_states.h"
#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"
#include "metadata/shard/queries.h"
#include "protocol/export_snapshot.h"
#include "protocol/request_id.h"
#include "protocol/trash_name.h"

namespace caldera::commands {
namespace {

// Headers and edits list the retained versions of a map. Schedules are exempt, because their
// retention bounds them to as many again.
constexpr size_t kMaxSnapshotCount = 262'144;

Status check_snapshot_count(const ShardState& state, const VolumeState& volume) {
  const size_t count =
      std::max(volume.snapshots.size(), state.maps.get(volume.map).retained_versions.size());
  if (state.format_version >= kFormatVersion2 && count >= kMaxSnapshotCount) {
    return make_error(ErrorCode::kNoSpace, "{} retains {} snapshots, and the limit is {}",
                      volume.name, count, kMaxSnapshotCount);
  }
  return {};
}

bool uses_snapshot_name(const VolumeState& volume, const std::string& name) {
  return volume.find_snapshot(name) != nullptr ||
         (volume.prepared_snapshot && volume.prepared_snapshot->name == name);
}

void add_snapshot(ShardState& state, VolumeId id, SnapshotState snapshot) {
  snapshot = capture_snapshot(state, id, std::move(snapshot));
  state.volumes.get_mutable(id).snapshots.push_back(std::move(snapshot));
}

// An export deletes its temporary snapshot also after the volume has moved to the trash.
Result<const SnapshotState*> get_deletable_snapshot(const ShardState& state,
                                                    const proto::Target& target) {
  const VolumeState* const volume = state.volumes.find(VolumeId(target.volume()));
  if (state.format_version >= kFormatVersion5 && volume != nullptr && is_trash_name(volume->name) &&
      target.snapshot().starts_with(kExportSnapshotPrefix)) {
    if (const SnapshotState* const snapshot = volume->find_snapshot(target.snapshot());
        snapshot != nullptr && !is_after_request(snapshot->request_index, state.request_index)) {
      return snapshot;
    }
  }
  return state.get_snapshot(target);
}

Status delete_snapshot(ShardState& state, const proto::Target& target) {
  ASSIGN_OR_RETURN(const SnapshotState* const snapshot, get_deletable_snapshot(state, target));
  RETURN_IF_ERROR(state.check_detached(snapshot->attachment));
  release_version(state, snapshot->map, snapshot->version);
  SnapshotList& snapshots = state.volumes.get_mutable(VolumeId(target.volume())).snapshots;
  snapshots.get<SnapshotsByName>().erase(target.snapshot());
  return {};
}

// Appends the snapshots of `volume` that `request` selects to `targets`.
void select_snapshots(const ShardState& state, VolumeId id, const VolumeState& volume,
                      const proto::DeleteSnapshotSetRequest& request,
                      std::vector<proto::Target>& targets) {
  if (is_trash_name(volume.name)) {
    return;
  }
  const auto& expired = request.expired();
  const BackupPosition backups =
      expired.backup_repository() != 0
          ? find_backup_position(volume, expired.run().schedule(), expired.backup_repository())
          : BackupPosition();
  uint32_t newer_count = 0;
  for (const SnapshotState& snapshot : std::views::reverse(volume.snapshots)) {
    if (request.has_expired()
            ? snapshot.schedule == expired.run().schedule() &&
                  ++newer_count > expired.keep_count() && &snapshot != backups.last &&
                  &snapshot != backups.next
            : snapshot.name == request.name() &&
                  !is_after_request(snapshot.request_index, state.request_index)) {
      targets.push_back(to_proto(AttachmentTarget{id, snapshot.name}));
    }
  }
}

bool is_selected(const VolumeState& volume, const proto::CreateSnapshotSetRequest& request) {
  return !is_trash_name(volume.name) && volume.name.starts_with(request.volume_prefix());
}

bool is_newest_run(const ShardState& state, const proto::ScheduleRun& run) {
  const auto position = state.schedule_runs.find(run.schedule());
  return position != state.schedule_runs.end() && position->second == run.run();
}

// Replaces the evicted response to a run that has taken effect.
proto::CreateSnapshotSetResponse describe_run(const ShardState& state,
                                              const proto::CreateSnapshotSetRequest& request) {
  proto::CreateSnapshotSetResponse response;
  for (const auto& [id, volume] : state.volumes) {
    if (!is_selected(*volume, request)) {
      continue;
    }
    const SnapshotState* const snapshot = volume->find_snapshot(request.name());
    if (snapshot == nullptr || std::ranges::binary_search(request.excluded_volumes(), id.value)) {
      response.add_excluded_volumes(id.value);
    } else if (snapshot->schedule == request.run().schedule()) {
      response.set_created_count(response.created_count() + 1);
    } else {
      response.set_existing_count(response.existing_count() + 1);
    }
  }
  return response;
}

Result<PinState> make_pin(const ShardState& state, const proto::Target& source) {
  if (source.snapshot().empty()) {
    ASSIGN_OR_RETURN(const VolumeState* const volume, state.get_volume(VolumeId(source.volume())));
    RETURN_IF_ERROR(check_snapshot_count(state, *volume));
    return PinState{volume->map, state.maps.get(volume->map).version, volume->size_bytes};
  }
  ASSIGN_OR_RETURN(const SnapshotState* const snapshot, state.get_snapshot(source));
  return PinState{snapshot->map, snapshot->version, snapshot->size_bytes};
}

Result<const PinState*> pin_snapshot(ShardState& state,
                                     const proto::PinSnapshotsRequest::Item& item) {
  const VolumeId clone(item.clone());
  if (const PinState* const pin = state.pins.find(clone)) {
    return pin;
  }
  if (clone == VolumeId() || clone < state.creation_watermark ||
      state.pin_tombstones.contains(clone)) {
    return make_error(ErrorCode::kConflict, "the pin for clone {} was released or aborted", clone);
  }
  ASSIGN_OR_RETURN(const PinState pin, make_pin(state, item.snapshot()));
  retain_parent_version(state, pin.map, pin.version);
  return &state.pins.insert(clone, pin);
}

}  // namespace

Status check_new_snapshot(const ShardState& state, VolumeId id, const std::string& name) {
  ASSIGN_OR_RETURN(const VolumeState* const current, state.get_volume(id));
  if (name.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the snapshot name for {} is empty",
                      current->name);
  }
  if (uses_snapshot_name(*current, name)) {
    return make_error(ErrorCode::kAlreadyExists, "snapshot {}@{} already exists", current->name,
                      name);
  }
  return check_snapshot_count(state, *current);
}

SnapshotState capture_snapshot(ShardState& state, VolumeId id, SnapshotState snapshot) {
  const VolumeState& volume = state.volumes.get(id);
  snapshot.map = volume.map;
  snapshot.version = state.maps.get(volume.map).version;
  snapshot.size_bytes = volume.size_bytes;
  snapshot.request_index = state.request_index;
  retain_version(state, snapshot.map, snapshot.version);
  return snapshot;
}

Result<proto::BatchResponse> create_snapshots(ShardState& state,
                                              const proto::CreateSnapshotsRequest& request) {
  if (request.is_atomic()) {
    for (const proto::Target& target : request.targets()) {
      RETURN_IF_ERROR(check_new_snapshot(state, VolumeId(target.volume()), target.snapshot()));
    }
  }
  return apply_batch(
      state, request.targets(), [&](ShardState& modified, const auto& target) -> Status {
        const VolumeId id(target.volume());
        RETURN_IF_ERROR(check_new_snapshot(modified, id, target.snapshot()));
        add_snapshot(modified, id,
                     {.name = target.snapshot(), .created_at_ms = request.created_at_ms()});
        return {};
      });
}

Result<proto::CreateSnapshotSetResponse> create_snapshot_set(
    ShardState& state, const proto::CreateSnapshotSetRequest& request) {
  if (request.name().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the name of the snapshot set is empty");
  }
  proto::CreateSnapshotSetResponse response;
  if (request.has_run()) {
    uint64_t& newest_run = state.schedule_runs[request.run().schedule()];
    if (request.run().run() == newest_run && state.format_version >= kFormatVersion3) {
      return describe_run(state, request);
    }
    if (request.run().run() <= newest_run) {
      return response;
    }
    newest_run = request.run().run();
  } else {
    for (const auto& [id, volume] : state.volumes) {
      RETURN_IF_ERROR(is_trash_name(volume->name) ? Status()
                                                  : check_snapshot_count(state, *volume));
    }
  }
  if (state.format_version >= kFormatVersion3) {
    *response.mutable_excluded_volumes() = request.excluded_volumes();
    if (request.has_run()) {
      state.request_index = request.run().run();  // The snapshots record it.
    }
  }
  const SnapshotState snapshot{.name = request.name(),
                               .created_at_ms = request.created_at_ms(),
                               .schedule = request.run().schedule()};
  for (const auto& [id, volume] : state.volumes) {
    if (!is_selected(*volume, request) ||
        std::ranges::binary_search(request.excluded_volumes(), id.value)) {
      continue;
    }
    if (uses_snapshot_name(*volume, request.name())) {
      response.set_existing_count(response.existing_count() + 1);
    } else {
      add_snapshot(state, id, snapshot);
      response.set_created_count(response.created_count() + 1);
    }
  }
  return response;
}

Result<proto::DeleteSnapshotSetResponse> delete_snapshot_set(
    ShardState& state, const proto::DeleteSnapshotSetRequest& request) {
  proto::DeleteSnapshotSetResponse response;
  if (request.has_expired() && !is_newest_run(state, request.expired().run())) {
    return response;
  }
  // The run may have begun before this shard's recovery.
  if (request.has_expired() && state.format_version >= kFormatVersion5 &&
      state.history.is_reclamation_suspended()) {
    return response;
  }
  std::vector<proto::Target> targets;
  response.set_next_start_after(
      queries::visit_page(state.volumes, VolumeId(request.start_after()), request.page_size(),
                          [&](VolumeId id, const VolumeState& volume) {
                            const size_t previous_count = targets.size();
                            select_snapshots(state, id, volume, request, targets);
                            return std::max<size_t>(targets.size() - previous_count, 1);
                          }));
  for (const proto::Target& target : targets) {
    response.set_deleted_count(response.deleted_count() + (delete_snapshot(state, target) ? 1 : 0));
  }
  response.set_attached_count(targets.size() - response.deleted_count());
  return response;
}

Result<proto::BatchResponse> delete_snapshots(ShardState& state,
                                              const proto::TargetsRequest& request) {
  return apply_batch(state, request.targets(), delete_snapshot);
}

Result<proto::PinSnapshotsResponse> pin_snapshots(ShardState& state,
                                                  const proto::PinSnapshotsRequest& request) {
  proto::PinSnapshotsResponse response;
  for (const proto::PinSnapshotsRequest::Item& item : request.items()) {
    proto::PinSnapshotsResponse::Pin& result = *response.add_pins();
    const Result<const PinState*> pin = pin_snapshot(state, item);
    if (pin) {
      *result.mutable_reference() =
          to_proto(MapReference{state.shard, (*pin)->map, (*pin)->version});
      result.set_size_bytes((*pin)->size_bytes);
      result.set_chain_depth(state.maps.get((*pin)->map).chain_depth);
    } else {
      *result.mutable_status() = to_item_status(pin);
    }
  }
  return response;
}

Result<proto::Empty> unpin_snapshots(ShardState& state,
                                     const proto::UnpinSnapshotsRequest& request) {
  // Another recovery may return the clone's shard to a state that needs the pin.
  const bool defers_release =
      state.format_version >= kFormatVersion3 && state.history.is_reclamation_suspended();
  for (const uint64_t clone : request.clones()) {
    if (defers_release && state.pins.contains(VolumeId(clone))) {
      state.pins.get_mutable(VolumeId(clone)).is_release_deferred = true;
    } else {
      release_pin(state, VolumeId(clone));
    }
  }
  return proto::Empty();
}

Result<proto::Empty> confirm_unpins(ShardState& state,
                                    const proto::UnpinSnapshotsRequest& request) {
  for (const uint64_t clone : request.clones()) {
    state.pending_unpins.erase(VolumeId(clone));
  }
  return proto::Empty();
}

}  // namespace caldera::commands
