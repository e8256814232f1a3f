#include "metadata/shard/prepared_snapshots.h"

#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"

namespace caldera::commands {
namespace {

Status prepare_snapshot(ShardState& state, VolumeId id,
                        const proto::PrepareSnapshotsRequest& request) {
  ASSIGN_OR_RETURN(const VolumeState* const current, state.get_volume(id));
  if (request.attempt() == current->snapshot_attempt && current->prepared_snapshot) {
    return {};
  }
  if (request.attempt() <= current->snapshot_attempt) {
    return make_error(ErrorCode::kBusy,
                      "snapshot attempt {} of volume '{}' is not after attempt {}",
                      request.attempt(), current->name, current->snapshot_attempt);
  }
  discard_prepared_snapshot(state, id);
  state.volumes.get_mutable(id).snapshot_attempt = request.attempt();
  RETURN_IF_ERROR(check_new_snapshot(state, id, request.snapshot().name()));
  SnapshotState snapshot = capture_snapshot(state, id,
                                            {.name = request.snapshot().name(),
                                             .created_at_ms = request.created_at_ms(),
                                             .schedule = request.snapshot().schedule()});
  if (state.format_version >= kFormatVersion3) {
    snapshot.request_index = request.attempt();
  }
  state.volumes.get_mutable(id).prepared_snapshot =
      std::make_shared<SnapshotState>(std::move(snapshot));
  return {};
}

Status confirm_snapshot(const ShardState& state, VolumeId id, uint64_t attempt) {
  ASSIGN_OR_RETURN(const VolumeState* const volume, state.get_volume(id));
  const SnapshotState* const snapshot = volume->prepared_snapshot.get();
  if (volume->snapshot_attempt != attempt || snapshot == nullptr || snapshot->map != volume->map ||
      snapshot->version != state.maps.get(volume->map).version) {
    return make_error(ErrorCode::kConflict, "volume '{}' has changed during snapshot attempt {}",
                      volume->name, attempt);
  }
  return {};
}

Status resolve_snapshot(ShardState& state, VolumeId id,
                        const proto::ResolveSnapshotsRequest& request) {
  RETURN_IF_ERROR(state.get_volume(id));
  VolumeState& volume = state.volumes.get_mutable(id);
  if (request.publishes() && volume.snapshot_attempt != request.attempt()) {
    return make_error(ErrorCode::kConflict, "volume '{}' has snapshot attempt {}, expected {}",
                      volume.name, volume.snapshot_attempt, request.attempt());
  }
  if (request.publishes() && volume.prepared_snapshot) {
    volume.snapshots.push_back(*std::exchange(volume.prepared_snapshot, nullptr));
  } else if (volume.snapshot_attempt <= request.attempt()) {
    volume.snapshot_attempt = request.attempt();
    discard_prepared_snapshot(state, id);
  }
  return {};
}

}  // namespace

void discard_prepared_snapshot(ShardState& state, VolumeId id) {
  if (const auto snapshot =
          std::exchange(state.volumes.get_mutable(id).prepared_snapshot, nullptr)) {
    release_version(state, snapshot->map, snapshot->version);
  }
}

Result<proto::BatchResponse> prepare_snapshots(ShardState& state,
                                               const proto::PrepareSnapshotsRequest& request) {
  return apply_batch(state, request.volumes(), [&](ShardState& modified, uint64_t volume) {
    return prepare_snapshot(modified, VolumeId(volume), request);
  });
}

proto::BatchResponse confirm_snapshots(const ShardState& state,
                                       const proto::ConfirmSnapshotsRequest& request) {
  proto::BatchResponse response;
  for (const uint64_t volume : request.volumes()) {
    *response.add_statuses() =
        to_item_status(confirm_snapshot(state, VolumeId(volume), request.attempt()));
  }
  return response;
}

Result<proto::BatchResponse> resolve_snapshots(ShardState& state,
                                               const proto::ResolveSnapshotsRequest& request) {
  return apply_batch(state, request.volumes(), [&](ShardState& modified, uint64_t volume) {
    return resolve_snapshot(modified, VolumeId(volume), request);
  });
}

}  // namespace caldera::commands
