// The methods of VolumeDirectory for moves between shards, and for the removal of shards.
#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "metadata/cluster/volume_directory.h"

namespace caldera {

bool VolumeDirectory::is_moving() const {
  return std::ranges::any_of(operations_,
                             [](const auto& entry) { return entry.second.request().has_move(); });
}

Status VolumeDirectory::remove_shard(const proto::RemoveShardRequest& request,
                                     uint32_t shard_count) {
  const ShardId shard(request.shard());
  if (shard == ShardId() || shard.value > shard_count) {
    return make_error(ErrorCode::kNotFound, "shard {} does not exist: the shards are 1 to {}",
                      shard, shard_count);
  }
  if (request.is_reinstated()) {
    removed_shards_.erase(shard);
    return {};
  }
  if (!removed_shards_.contains(shard) && removed_shards_.size() + 1 == shard_count) {
    return make_error(ErrorCode::kConflict, "shard {} is the last one, and cannot be removed",
                      shard);
  }
  // The shard would get volumes after it had been found empty.
  for (const auto& [request_id, operation] : operations_) {
    const auto is_in_shard = [&](const auto& location) { return location.shard() == shard.value; };
    if (operation.request().has_move()
            ? operation.request().shard() == shard.value
            : is_creation(operation.request()) &&
                  std::ranges::any_of(operation.locations(), is_in_shard)) {
      return make_error(ErrorCode::kBusy, "operation {} is adding volumes to shard {}",
                        operation.id(), shard);
    }
  }
  removed_shards_.insert(shard);
  return {};
}

Status VolumeDirectory::begin_renumbering(uint64_t index,
                                          const proto::ClusterCommand::BeginRenumbering& command) {
  const VolumeLocation location = find_volume(command.name(), 0);
  if (location.volume.value != command.location().volume() ||
      location.shard.value != command.location().shard() || is_locked(command.name()) ||
      operations_.size() >= kMaxOperationCount) {
    return make_error(ErrorCode::kBusy, "volume '{}' has changed, or must wait for an operation",
                      command.name());
  }
  proto::VolumeOperation operation;
  operation.set_id(index);
  operation.mutable_request()->set_request_id(command.request_id());
  operation.mutable_request()->add_names(command.name());
  *operation.add_locations() = command.location();
  reserve_identifiers(1);
  proto::RenumberVolumesRequest::Item& item = *operation.mutable_renumbering();
  item.set_key(location.volume.value);
  item.set_move_operation(command.move_operation());
  item.set_new_volume(last_volume_.value);
  add_operation(std::move(operation));
  return {};
}

// A clone does not lock its source, but must find it in the shard that its operation names.
Status VolumeDirectory::check_no_clone_of_moving_volume(
    const proto::ChangeVolumesRequest& request) const {
  for (const auto& [request_id, operation] : operations_) {
    const proto::ChangeVolumesRequest& other = operation.request();
    const auto is_source = [&](const std::string& name) {
      return find_volume(name, 0).volume.value == operation.source().volume();
    };
    if ((request.has_move() && other.has_clone() &&
         std::ranges::any_of(request.names(), is_source)) ||
        (request.has_clone() && other.has_move() &&
         std::ranges::count(other.names(), request.clone().volume()) != 0)) {
      return make_error(ErrorCode::kBusy, "operation {} is moving or cloning the volume",
                        operation.id());
    }
  }
  return {};
}

Status VolumeDirectory::check_move(const proto::ChangeVolumesRequest& request) const {
  const ShardId destination(request.shard());
  if (destination == ShardId()) {
    return make_error(ErrorCode::kInvalidArgument, "a move needs a shard, but got 0");
  }
  if (removed_shards_.contains(destination)) {
    return make_error(ErrorCode::kConflict, "shard {} has been removed", destination);
  }
  for (const std::string& name : request.names()) {
    if (const VolumeLocation& location = volumes_.at(name);
        request.move().is_automatic() && location.is_pinned &&
        !removed_shards_.contains(location.shard)) {
      return make_error(ErrorCode::kConflict, "volume '{}' is pinned in shard {}", name,
                        location.shard);
    }
  }
  // A shard holds one volume of each identifier. See repair_duplicate_volumes().
  std::map<VolumeId, std::string> names;
  for (const std::string& name : request.names()) {
    names.emplace(volumes_.at(name).volume, name);
  }
  for (const auto& [name, location] : volumes_) {
    if (const auto moved = names.find(location.volume);
        moved != names.end() && moved->second != name) {
      return make_error(ErrorCode::kConflict,
                        "volumes '{}' and '{}' are recovered copies of one volume: delete one of "
                        "them before moving the other",
                        moved->second, name);
    }
  }
  return {};
}

void VolumeDirectory::finish_move(const proto::VolumeOperation& operation,
                                  const HashSet<uint64_t>& unchanged_volumes, FormatVersion version,
                                  const IdempotencyTable& keys) {
  const ShardId destination(operation.request().shard());
  const std::vector<uint64_t> request_indexes = keys.list_unanswered_request_indexes();
  const auto is_unneeded = [&](const ShardInterval& interval) {
    return std::ranges::none_of(request_indexes,
                                [&](uint64_t index) { return interval.contains_request(index); });
  };
  for (int index = 0; index < operation.locations_size(); ++index) {
    if (unchanged_volumes.contains(operation.locations(index).volume())) {
      continue;
    }
    VolumeLocation& moved = volumes_.at(operation.request().names(index));
    if (version >= kFormatVersion5 && moved.shard != destination) {
      const ShardInterval interval{moved.get_move_index(), operation.id(), moved.shard};
      std::erase_if(moved.previous_shards, is_unneeded);
      moved.previous_shards.push_back(interval);
    }
    --volume_counts_[std::exchange(moved.shard, destination)];
    ++volume_counts_[destination];
    moved.is_pinned = operation.request().is_pinned();
  }
}

}  // namespace caldera
