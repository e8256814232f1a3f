#include "metadata/shard/commands.h"
#include "metadata/shard/map_usage.h"
#include "metadata/shard/mutations.h"
#include "protocol/labels.h"
#include "protocol/trash_name.h"

namespace caldera::commands {
namespace {

// NBD offsets are signed 64-bit integers in most clients.
constexpr uint64_t kMaxVolumeSize = uint64_t{1} << 62;

Status check_size(uint64_t size_bytes) {
  if (size_bytes == 0 || size_bytes > kMaxVolumeSize) {
    return make_error(ErrorCode::kInvalidArgument, "size_bytes={} is not in [1, {}]", size_bytes,
                      kMaxVolumeSize);
  }
  return {};
}

MapState& create_map(ShardState& state, uint64_t size_bytes, uint64_t range_block_count) {
  const MapId id(++state.last_identifier);
  state.maps.insert(id, {.id = id,
                         .block_count = divide_round_up(size_bytes, kBlockSize),
                         .range_block_count = range_block_count});
  return modify_map(state, id);
}

void set_parent(MapState& map, const MapReference& parent, uint32_t parent_chain_depth) {
  map.parent = parent;
  map.chain_depth = parent_chain_depth + 1;
  map.version = map.destaged_version = kInheritedVersion;
}

// The pin of a parent in another shard cannot be checked here.
Status check_parent(const ShardState& state, VolumeId clone, const MapReference& parent) {
  const PinState* const pin = state.pins.find(clone);
  if (parent.shard == ShardId() ||
      (parent.shard == state.shard &&
       (pin == nullptr || pin->map != parent.map || pin->version != parent.version))) {
    return make_error(ErrorCode::kConflict,
                      "version {} of map {} in shard {} is not pinned for volume {}",
                      parent.version, parent.map, parent.shard, clone);
  }
  return {};
}

Status create_volume(ShardState& state, const proto::CreateVolumesRequest::Item& item,
                     uint64_t range_block_count) {
  const VolumeId id(item.volume());
  if (state.volumes.contains(id)) {
    return {};
  }
  if (id == VolumeId() || id < state.creation_watermark || state.volume_tombstones.contains(id)) {
    return make_error(ErrorCode::kConflict, "volume {} with identifier {} was deleted or aborted",
                      item.name(), id);
  }
  RETURN_IF_ERROR(check_size(item.size_bytes()));
  if (item.has_parent()) {
    RETURN_IF_ERROR(check_parent(state, id, from_proto(item.parent())));
  }
  MapState& map = create_map(state, item.size_bytes(), range_block_count);
  if (item.has_parent()) {
    set_parent(map, from_proto(item.parent()), item.parent_chain_depth());
    map.pin_owner = id;
  }
  VolumeState& volume = state.volumes.insert(
      id, {.name = item.name(), .size_bytes = item.size_bytes(), .map = map.id});
  if (item.has_attributes()) {
    volume.attributes = std::make_shared<proto::VolumeAttributes>(item.attributes());
  }
  return {};
}

Status set_volume_labels(ShardState& state, VolumeId id, const proto::SetLabelsRequest& request) {
  ASSIGN_OR_RETURN(const VolumeState* const volume, state.get_volume(id));
  proto::VolumeAttributes attributes =
      volume->attributes ? *volume->attributes : proto::VolumeAttributes();
  Labels old_labels = decode_labels(attributes.labels());
  for (const std::string& key : request.removed_keys()) {
    old_labels.erase(key);
  }
  Labels labels = decode_labels(request.labels());
  labels.merge(old_labels);
  RETURN_IF_ERROR(validate_labels(labels));
  *attributes.mutable_labels() = encode_labels(labels);
  state.volumes.get_mutable(id).attributes =
      std::make_shared<proto::VolumeAttributes>(std::move(attributes));
  return {};
}

Status check_deletable(const ShardState& state, const VolumeState& volume) {
  RETURN_IF_ERROR(check_unprotected(volume.name, volume.is_protected));
  RETURN_IF_ERROR(state.check_detached(volume.attachment));
  for (const SnapshotState& snapshot : volume.snapshots) {
    RETURN_IF_ERROR(state.check_detached(snapshot.attachment));
  }
  return {};
}

Status delete_volume(ShardState& state, uint64_t identifier, uint64_t operation) {
  const VolumeId id(identifier);
  if (state.volumes.contains(id)) {
    RETURN_IF_ERROR(admit_operation(state, id, operation));
    const VolumeState* const volume = &state.volumes.get(id);
    RETURN_IF_ERROR(check_deletable(state, *volume));
    for (const SnapshotState& snapshot : volume->snapshots) {
      release_version(state, snapshot.map, snapshot.version);
    }
    make_map_unwritable(state, volume->map);
    discard_prepared_snapshot(state, id);
    state.volumes.erase(id);
  }
  state.volume_tombstones.insert(id);
  return {};
}

Status resize_volume(ShardState& state, const proto::ResizeVolumesRequest::Item& item) {
  const VolumeId id(item.volume());
  ASSIGN_OR_RETURN(const VolumeState* const volume, state.get_volume(id));
  RETURN_IF_ERROR(check_size(item.size_bytes()));
  if (item.size_bytes() < volume->size_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "cannot shrink volume '{}' from {} to {} bytes",
                      volume->name, volume->size_bytes, item.size_bytes());
  }
  if (item.size_bytes() > volume->size_bytes && state.format_version >= kFormatVersion4) {
    revoke_volume_lease(state, *volume);  // Its holder then learns the size, for mapped devices.
  }
  modify_map(state, volume->map).block_count = divide_round_up(item.size_bytes(), kBlockSize);
  state.volumes.get_mutable(id).size_bytes = item.size_bytes();
  return {};
}

Status rename_volume(ShardState& state, const proto::RenameVolumesRequest::Item& item,
                     uint64_t operation) {
  const VolumeId id(item.volume());
  if (!state.volumes.contains(id)) {
    return make_error(ErrorCode::kNotFound, "volume {} does not exist", id);
  }
  if (const VolumeState& volume = state.volumes.get(id);
      operation != 0 && volume.last_operation == operation && volume.name == item.name()) {
    return {};
  }
  RETURN_IF_ERROR(admit_operation(state, id, operation));
  if (is_trash_name(item.name())) {
    RETURN_IF_ERROR(check_deletable(state, state.volumes.get(id)));
  }
  state.volumes.get_mutable(id).name = item.name();
  return {};
}

// Gives the volume an empty map over `parent`, which is a version of one of its maps.
MapState& replace_map(ShardState& state, VolumeId id, const MapReference& parent,
                      uint64_t range_block_count) {
  VolumeState& volume = state.volumes.get_mutable(id);
  MapState& map = create_map(state, volume.size_bytes, range_block_count);
  retain_parent_version(state, parent.map, parent.version);
  set_parent(map, parent, state.maps.get(parent.map).chain_depth);
  make_map_unwritable(state, std::exchange(volume.map, map.id));
  return modify_map(state, volume.map);
}

Status rollback_volume(ShardState& state, const proto::Target& target) {
  const VolumeId id(target.volume());
  ASSIGN_OR_RETURN(const SnapshotState* const snapshot, state.get_snapshot(target));
  RETURN_IF_ERROR(state.check_detached(state.volumes.get(id).attachment));
  RETURN_IF_ERROR(check_no_later_attach(state, {.volume = id}));
  if (const VolumeState& volume = state.volumes.get(id); state.format_version >= kFormatVersion4) {
    RETURN_IF_ERROR(check_unprotected(volume.name, volume.is_protected));
  }
  const MapReference parent{state.shard, snapshot->map, snapshot->version};
  const uint64_t size_bytes = snapshot->size_bytes;
  state.volumes.get_mutable(id).size_bytes = size_bytes;
  replace_map(state, id, parent, state.maps.get(parent.map).range_block_count);
  return {};
}

}  // namespace

Status admit_operation(ShardState& state, VolumeId id, uint64_t operation) {
  if (state.format_version < kFormatVersion3 || operation == 0) {
    return {};
  }
  VolumeState& volume = state.volumes.get_mutable(id);
  if (operation <= volume.last_operation) {
    return make_error(ErrorCode::kConflict,
                      "volume '{}' has refused operation {}: last_operation={}", volume.name,
                      operation, volume.last_operation);
  }
  volume.last_operation = operation;
  return {};
}

Result<proto::BatchResponse> create_volumes(ShardState& state,
                                            const proto::CreateVolumesRequest& request) {
  if (request.range_block_count() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "range_block_count is 0");
  }
  return apply_batch(state, request.items(), [&](ShardState& modified, const auto& item) {
    return create_volume(modified, item, request.range_block_count());
  });
}

Result<proto::BatchResponse> delete_volumes(ShardState& state,
                                            const proto::DeleteVolumesRequest& request) {
  proto::BatchResponse response =
      apply_batch(state, request.volumes(), [&](ShardState& modified, uint64_t volume) {
        return delete_volume(modified, volume, request.operation());
      });
  state.creation_watermark =
      std::max(state.creation_watermark, VolumeId(request.creation_watermark()));
  for (std::set<VolumeId>* const tombstones : {&state.volume_tombstones, &state.pin_tombstones}) {
    tombstones->erase(tombstones->begin(), tombstones->lower_bound(state.creation_watermark));
  }
  return response;
}

Result<proto::Empty> drop_unused_ranges(ShardState& state, const proto::Empty& /*request*/) {
  shrink_unused_maps(state);
  return proto::Empty();
}

Result<proto::BatchResponse> resize_volumes(ShardState& state,
                                            const proto::ResizeVolumesRequest& request) {
  return apply_batch(state, request.items(), resize_volume);
}

Result<proto::BatchResponse> rename_volumes(ShardState& state,
                                            const proto::RenameVolumesRequest& request) {
  return apply_batch(state, request.items(), [&](ShardState& modified, const auto& item) {
    return rename_volume(modified, item, request.operation());
  });
}

Result<proto::BatchResponse> protect_volumes(ShardState& state,
                                             const proto::ProtectVolumesRequest& request) {
  return apply_batch(state, request.targets(),
                     [&](ShardState& modified, const proto::Target& target) -> Status {
                       const VolumeId id(target.volume());
                       RETURN_IF_ERROR(modified.get_volume(id));
                       modified.volumes.get_mutable(id).is_protected = request.is_protected();
                       return {};
                     });
}

Result<proto::BatchResponse> set_labels(ShardState& state, const proto::SetLabelsRequest& request) {
  return apply_batch(state, request.targets(), [&](ShardState& modified, const auto& target) {
    return set_volume_labels(modified, VolumeId(target.volume()), request);
  });
}

Result<proto::Empty> record_usage(ShardState& state, const proto::RecordUsageRequest& request) {
  if (state.get_map(MapId(request.map()))) {
    add_measurements(modify_map(state, MapId(request.map())), request);
  }
  return proto::Empty();
}

Result<proto::Empty> resize_ranges(ShardState& state,
                                   const proto::shard_log::ResizeRanges& request) {
  const VolumeId id(request.volume());
  const MapId map_id(request.map());
  ASSIGN_OR_RETURN(const VolumeState* const volume, state.get_volume(id));
  const MapState& current = state.maps.get(volume->map);
  const bool widens = request.range_block_count() >= current.range_block_count;
  if (volume->map != map_id || request.range_block_count() == 0 ||
      (widens && !current.can_widen_range())) {
    return make_error(
        ErrorCode::kConflict,
        "the ranges of volume {} with map {} cannot be resized: map={} range_block_count={}", id,
        volume->map, map_id, request.range_block_count());
  }
  revoke_volume_lease(state, *volume);
  if (widens) {
    modify_map(state, map_id).range_block_count = request.range_block_count();
    return proto::Empty();
  }
  const Version version = state.maps.get(map_id).version;
  MapState& map =
      replace_map(state, id, {state.shard, map_id, version}, request.range_block_count());
  // The gateway resolves an unanswered commit by the version that its next lease finds.
  map.version = map.destaged_version = std::max(version, kInheritedVersion);
  const MapState& parent = state.maps.get(map_id);
  map.epoch = parent.epoch;
  map.last_commit_time = parent.last_commit_time;
  map.commit_position = parent.commit_position;
  // Ranges never widen, so a chain has few such links. Users see only clones and rollbacks.
  map.chain_depth = parent.chain_depth;
  return proto::Empty();
}

Result<proto::BatchResponse> rollback_volumes(ShardState& state,
                                              const proto::TargetsRequest& request) {
  return apply_batch(state, request.targets(), rollback_volume);
}

}  // namespace caldera::commands
