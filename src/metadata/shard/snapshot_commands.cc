#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"

namespace caldera::commands {
namespace {

Status check_new_snapshot(const ShardState& state, VolumeId id, const std::string& name) {
  ASSIGN_OR_RETURN(const VolumeState* const current, state.get_volume(id));
  if (name.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the snapshot name for {} is empty",
                      current->name);
  }
  if (current->find_snapshot(name) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "snapshot {}@{} already exists", current->name,
                      name);
  }
  return {};
}

Status create_snapshot(ShardState& state, VolumeId id, const std::string& name,
                       int64_t created_at_ms) {
  RETURN_IF_ERROR(check_new_snapshot(state, id, name));
  VolumeState& volume = state.volumes.get_mutable(id);
  const Version version = state.maps.get(volume.map).version;
  retain_version(state, volume.map, version);
  volume.snapshots.push_back({.name = name,
                              .map = volume.map,
                              .version = version,
                              .size_bytes = volume.size_bytes,
                              .created_at_ms = created_at_ms});
  return {};
}

Status delete_snapshot(ShardState& state, const proto::Target& target) {
  ASSIGN_OR_RETURN(const SnapshotState* const snapshot, state.get_snapshot(target));
  RETURN_IF_ERROR(state.check_detached(snapshot->attachment));
  release_version(state, snapshot->map, snapshot->version);
  std::erase_if(state.volumes.get_mutable(VolumeId(target.volume())).snapshots,
                [&](const SnapshotState& other) { return other.name == target.snapshot(); });
  return {};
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
  ASSIGN_OR_RETURN(const SnapshotState* const snapshot, state.get_snapshot(item.snapshot()));
  retain_parent_version(state, snapshot->map, snapshot->version);
  return &state.pins.insert(clone, {snapshot->map, snapshot->version, snapshot->size_bytes});
}

}  // namespace

Result<proto::CreateSnapshotsResponse> create_snapshots(
    ShardState& state, const proto::CreateSnapshotsRequest& request) {
  if (request.is_atomic()) {
    for (const proto::Target& target : request.targets()) {
      RETURN_IF_ERROR(check_new_snapshot(state, VolumeId(target.volume()), target.snapshot()));
    }
  }
  proto::CreateSnapshotsResponse response;
  uint64_t created_count = 0;
  for (const proto::Target& target : request.targets()) {
    const Status status = create_snapshot(state, VolumeId(target.volume()), target.snapshot(),
                                          request.created_at_ms());
    created_count += status ? 1 : 0;
    *response.add_statuses() = to_item_status(status);
  }
  if (!request.all_volumes_snapshot().empty()) {
    uint64_t existing_count = 0;
    for (const auto& [id, volume] : state.volumes) {
      const Status status =
          create_snapshot(state, id, request.all_volumes_snapshot(), request.created_at_ms());
      ++(status ? created_count : existing_count);
    }
    response.set_existing_count(existing_count);
  }
  response.set_created_count(created_count);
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
      *result.mutable_status() = to_item_status(std::unexpected(pin.error()));
    }
  }
  return response;
}

Result<proto::Empty> unpin_snapshots(ShardState& state,
                                     const proto::UnpinSnapshotsRequest& request) {
  for (const uint64_t clone : request.clones()) {
    release_pin(state, VolumeId(clone));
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
