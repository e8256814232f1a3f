#include "metadata/cluster/volume_directory.h"

#include <algorithm>

#include "protocol/request_id.h"
#include "protocol/trash_name.h"
#include "protocol/volume_methods.h"
#include "protocol/volume_move.h"

namespace caldera {
namespace {

using Request = proto::ChangeVolumesRequest;

constexpr size_t kMaxRequestIdLength = 64;

// A clone does not lock its source: the source's shard orders the pin against a deletion.
std::vector<std::string> get_locked_names(const Request& request) {
  std::vector<std::string> names(request.names().begin(), request.names().end());
  if (request.has_rename()) {
    names.push_back(request.rename().new_name());
  }
  return names;
}

// Bounds the size of the state. The management module applies the rules for operators.
Status validate_name_length(const std::string& name) {
  if (name.size() > VolumeDirectory::kMaxNameLength) {
    return make_error(ErrorCode::kInvalidArgument, "the name length {} is above {}", name.size(),
                      VolumeDirectory::kMaxNameLength);
  }
  return {};
}

Status validate_request(const Request& request) {
  if (request.request_id().empty() || request.request_id().size() > kMaxRequestIdLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the length {} of request_id is not between 1 and {}",
                      request.request_id().size(), kMaxRequestIdLength);
  }
  if (request.change_case() == Request::CHANGE_NOT_SET) {
    return make_error(ErrorCode::kInvalidArgument, "the request names no change");
  }
  const size_t max_batch_size =
      request.has_move() ? kMaxMovedVolumeCount : VolumeDirectory::kMaxNamesPerOperation;
  const size_t max_name_count = request.has_rename() ? 1 : max_batch_size;
  if (request.names().empty() || std::cmp_greater(request.names_size(), max_name_count)) {
    return make_error(ErrorCode::kInvalidArgument, "the name count {} is not between 1 and {}",
                      request.names_size(), max_name_count);
  }
  for (const std::string& name : {request.clone().volume(), request.clone().snapshot(),
                                  request.rename().new_name(), request.snapshot().name()}) {
    RETURN_IF_ERROR(validate_name_length(name));
  }
  HashSet<std::string_view> seen_names;
  for (const std::string& name : request.names()) {
    RETURN_IF_ERROR(validate_name_length(name));
    if (!seen_names.insert(name).second) {
      return make_error(ErrorCode::kInvalidArgument, "volume '{}' is given twice", name);
    }
  }
  return {};
}

}  // namespace

// A lookup waits for a move that has begun, so no request after its beginning uses the source.
bool ShardInterval::contains_request(uint64_t request_index) const {
  return !is_after_request(begin_index, request_index) &&
         is_after_request(end_index, request_index);
}

ShardId VolumeLocation::get_request_shard(uint64_t request_index) const {
  for (const ShardInterval& interval : previous_shards) {
    if (interval.contains_request(request_index)) {
      return interval.shard;
    }
  }
  return is_after_request(get_move_index(), request_index) ? ShardId() : shard;
}

proto::VolumeLocation to_proto(VolumeLocation location) {
  proto::VolumeLocation message;
  message.set_volume(location.volume.value);
  message.set_shard(location.shard.value);
  return message;
}

VolumeLocation from_proto(const proto::VolumeLocation& message) {
  return {VolumeId(message.volume()), ShardId(message.shard())};
}

bool is_creation(const Request& request) { return request.has_create() || request.has_clone(); }

std::ranges::subrange<std::map<std::string, VolumeLocation>::const_iterator>
VolumeDirectory::get_trashed_volumes() const {
  const std::string prefix(kTrashPrefix);
  return {volumes_.lower_bound(prefix), volumes_.lower_bound(prefix + '\x7f')};
}

VolumeLocation VolumeDirectory::find_volume(const std::string& name, uint64_t request_index) const {
  const auto position = volumes_.find(name);
  return position == volumes_.end() || is_after_request(position->second.name_index, request_index)
             ? VolumeLocation()
             : position->second;
}

Status VolumeDirectory::check_unexpired(const std::string& request_id) const {
  const bool is_closed = find_outcome(std::string(get_request_prefix(request_id))) != nullptr;
  return check_request_unexpired(get_request_index(request_id), evicted_request_index_, is_closed);
}

const proto::ItemStatus* VolumeDirectory::find_outcome(const std::string& request_id) const {
  const Outcome* const outcome = outcomes_.find(request_id);
  return outcome == nullptr ? nullptr : &outcome->status();
}

std::vector<proto::UnwitnessedChange> VolumeDirectory::list_unwitnessed_changes(
    const std::string& request_id) const {
  const auto& changes = outcomes_.find(request_id)->unwitnessed_changes();
  return {changes.begin(), changes.end()};
}

bool VolumeDirectory::may_have_accepted_request(const std::string& prefix) const {
  const auto operation = operations_.lower_bound(prefix);
  return get_request_index(prefix) <= evicted_request_index_ ||
         (operation != operations_.end() && operation->first.starts_with(prefix)) ||
         std::ranges::any_of(get_outcomes(), [&](const Outcome& outcome) {
           return outcome.request_id().starts_with(prefix);
         });
}

VolumeId VolumeDirectory::get_creation_watermark() const {
  VolumeId watermark = last_volume_ + 1;
  for (const auto& [request_id, operation] : operations_) {
    if (is_creation(operation.request())) {
      watermark = std::min(watermark, VolumeId(operation.locations(0).volume()));
    }
  }
  return watermark;
}

Status VolumeDirectory::begin_operation(uint64_t index,
                                        const proto::ClusterCommand::BeginOperation& command,
                                        uint32_t shard_count) {
  const Request& request = command.request();
  RETURN_IF_ERROR(validate_request(request));
  if (request.shard() > shard_count) {
    return make_error(ErrorCode::kInvalidArgument, "shard {} is above the shard count {}",
                      request.shard(), shard_count);
  }
  if (operations_.contains(request.request_id()) || find_outcome(request.request_id()) != nullptr) {
    return {};
  }
  RETURN_IF_ERROR(check_unexpired(request.request_id()));
  if (operations_.size() >= kMaxOperationCount) {
    return make_error(ErrorCode::kBusy, "{} volume operations are unfinished", operations_.size());
  }
  for (const std::string& name : get_locked_names(request)) {
    if (is_locked(name)) {
      return make_error(ErrorCode::kBusy, "another operation on volume '{}' is unfinished", name);
    }
  }
  RETURN_IF_ERROR(check_no_clone_of_moving_volume(request));
  if (const Status status = check_names(request); !status) {
    add_outcome(request.request_id(), to_item_status(status));
    return {};
  }
  proto::VolumeOperation operation;
  operation.set_id(index);
  *operation.mutable_request() = request;
  if (request.has_move()) {
    last_move_ = index;
  }
  if (request.has_clone()) {
    *operation.mutable_source() = to_proto(volumes_.at(request.clone().volume()));
  }
  if (is_creation(request)) {
    assign_locations(operation, shard_count, command.max_shard_imbalance());
  } else {
    for (const std::string& name : request.names()) {
      *operation.add_locations() = to_proto(volumes_.at(name));
    }
  }
  add_operation(std::move(operation));
  return {};
}

Status VolumeDirectory::check_names(const Request& request) const {
  if (!request.snapshot().volumes().empty()) {
    const auto find_identifier = [this](const std::string& name) {
      return find_volume(name, 0).volume.value;
    };
    if (!std::ranges::equal(request.names(), request.snapshot().volumes(), {}, find_identifier)) {
      return make_error(ErrorCode::kNotFound, "one of the volumes was renamed or deleted");
    }
    return {};
  }
  const uint64_t request_index = get_request_index(request.request_id());
  const auto check_name = [&](const std::string& name, bool must_exist) -> Status {
    if (must_exist ? find_volume(name, request_index).volume != VolumeId()
                   : !volumes_.contains(name)) {
      return {};
    }
    return must_exist ? make_error(ErrorCode::kNotFound, "volume '{}' does not exist", name)
                      : make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists", name);
  };
  if (request.has_clone()) {
    RETURN_IF_ERROR(check_name(request.clone().volume(), true));
  }
  for (const std::string& name : request.names()) {
    RETURN_IF_ERROR(check_name(name, !is_creation(request)));
  }
  if (request.has_move()) {
    return check_move(request);
  }
  return request.has_rename() ? check_name(request.rename().new_name(), false) : Status();
}

// A batch of up to `max_shard_imbalance` volumes is never split, so its volumes can be snapshotted
// atomically.
std::vector<ShardId> VolumeDirectory::select_shards(const Request& request, uint32_t shard_count,
                                                    uint32_t max_shard_imbalance,
                                                    ShardId& filling_shard) const {
  filling_shard = filling_shard_;
  std::vector<ShardId> shards;
  std::vector<uint64_t> counts(shard_count);
  for (const auto& [shard, count] : volume_counts_) {
    counts.at(shard.value - 1) = count;
  }
  for (const ShardId shard : removed_shards_) {
    counts.at(shard.value - 1) = UINT64_MAX / 2;
  }
  const ShardId requested_shard(request.shard());
  for (uint64_t remaining_count = request.names_size(); remaining_count > 0;) {
    const uint64_t group_size =
        std::min<uint64_t>(remaining_count, std::max(max_shard_imbalance, 1U));
    const auto emptiest = std::ranges::min_element(counts);
    if (counts[filling_shard.value - 1] + group_size > *emptiest + max_shard_imbalance) {
      filling_shard = ShardId(emptiest - counts.begin() + 1);
    }
    const ShardId shard = requested_shard == ShardId() || removed_shards_.contains(requested_shard)
                              ? filling_shard
                              : requested_shard;
    shards.insert(shards.end(), group_size, shard);
    counts[shard.value - 1] += group_size;
    remaining_count -= group_size;
  }
  return shards;
}

void VolumeDirectory::assign_locations(proto::VolumeOperation& operation, uint32_t shard_count,
                                       uint32_t max_shard_imbalance) {
  for (const ShardId shard :
       select_shards(operation.request(), shard_count, max_shard_imbalance, filling_shard_)) {
    last_volume_ = last_volume_ + 1;
    *operation.add_locations() = to_proto(VolumeLocation{last_volume_, shard});
  }
}

void VolumeDirectory::abort_operation(const proto::ClusterCommand::AbortOperation& command) {
  const auto position = operations_.find(command.request_id());
  if (position != operations_.end() && !position->second.has_abort_reason()) {
    *position->second.mutable_abort_reason() = command.reason();
  }
}

void VolumeDirectory::advance_snapshot(uint64_t index,
                                       const proto::ClusterCommand::AdvanceSnapshot& command) {
  const auto position = operations_.find(command.request_id());
  if (position == operations_.end() || position->second.is_snapshot_confirmed()) {
    return;
  }
  proto::VolumeOperation& operation = position->second;
  if (command.confirmed_attempt() == 0) {
    operation.set_snapshot_attempt(index);
    operation.set_snapshot_attempt_count(operation.snapshot_attempt_count() + 1);
  } else {
    operation.set_is_snapshot_confirmed(command.confirmed_attempt() ==
                                        operation.snapshot_attempt());
  }
}

void VolumeDirectory::finish_operation(const proto::ClusterCommand::FinishOperation& command,
                                       FormatVersion version, const IdempotencyTable& keys) {
  const auto entry = operations_.extract(command.request_id());
  if (entry.empty()) {
    return;
  }
  const proto::VolumeOperation& operation = entry.mapped();
  const Request& request = operation.request();
  const HashSet<uint64_t> unchanged_volumes(command.unchanged_volumes().begin(),
                                            command.unchanged_volumes().end());
  for (int index = 0; index < request.names_size(); ++index) {
    const std::string& name = request.names(index);
    VolumeLocation location = from_proto(operation.locations(index));
    location.name_index = version >= kFormatVersion3 ? operation.id() : 0;
    if (is_creation(request)) {
      --volume_counts_[location.shard];
      location.is_pinned = request.is_pinned() && version >= kFormatVersion4;
      if (!operation.has_abort_reason()) {
        add_volume(name, location);
      }
    } else if (operation.has_renumbering()) {
      if (!unchanged_volumes.contains(location.volume.value)) {
        volumes_.at(name).volume = VolumeId(operation.renumbering().new_volume());
      }
    } else if (!request.has_snapshot() && !request.has_move() &&
               !unchanged_volumes.contains(location.volume.value)) {
      const GroupMembership group = get_group(name);
      location.is_pinned = volumes_.at(name).is_pinned;
      location.previous_shards = volumes_.at(name).previous_shards;
      remove_volume(name);
      if (request.has_rename()) {
        add_volume(request.rename().new_name(), location, group);
      }
    }
  }
  if (request.has_move()) {
    finish_move(operation, unchanged_volumes, version, keys);
  }
  for (const std::string& name : get_locked_names(request)) {
    locked_names_.erase(name);
  }
  add_outcome(command.request_id(),
              operation.has_abort_reason() ? operation.abort_reason() : command.outcome());
  *outcomes_.find_mutable(command.request_id())->mutable_unwitnessed_changes() =
      command.unwitnessed_changes();
}

// Repeating an operation of an old state could delete a volume whose shard refused that at the
// time.
void VolumeDirectory::start_generation(VolumeId last_volume) {
  while (!operations_.empty()) {
    auto& [request_id, operation] = *operations_.begin();
    *operation.mutable_abort_reason() = to_item_status(Status(make_error(
        ErrorCode::kConflict, "a recovery of the metadata has interrupted the operation")));
    proto::ClusterCommand::FinishOperation command;
    command.set_request_id(request_id);
    for (const proto::VolumeLocation& location : operation.locations()) {
      command.add_unchanged_volumes(location.volume());
    }
    finish_operation(command, kFormatVersion1, {});  // It assigns no name.
  }
  last_volume_ = last_volume;
}

void VolumeDirectory::correct_volume(const std::string& name, VolumeLocation location,
                                     FormatVersion version) {
  CALDERA_ASSERT(locked_names_.empty());
  if (volumes_.contains(name)) {
    const bool keeps_pin = version >= kFormatVersion5 && volumes_.at(name).is_pinned;
    if (keeps_pin || (version >= kFormatVersion3 && groups_.contains(name))) {
      lost_members_[volumes_.at(name).volume] = {get_group(name), keeps_pin};
    }
    remove_volume(name);
  }
  if (location.volume != VolumeId()) {
    const auto member = lost_members_.extract(location.volume);
    location.is_pinned = member && member.mapped().is_pinned;
    add_volume(name, location, member ? member.mapped().group : GroupMembership());
  }
}

void VolumeDirectory::add_operation(proto::VolumeOperation operation) {
  for (std::string& name : get_locked_names(operation.request())) {
    locked_names_.insert(std::move(name));
  }
  if (is_creation(operation.request())) {
    for (const proto::VolumeLocation& location : operation.locations()) {
      ++volume_counts_[ShardId(location.shard())];
    }
  }
  std::string request_id = operation.request().request_id();
  operations_.emplace(std::move(request_id), std::move(operation));
}

void VolumeDirectory::add_volume(const std::string& name, VolumeLocation location,
                                 const GroupMembership& group) {
  volumes_.emplace(name, location);
  if (!group.name.empty()) {
    join_group(name, group);
  }
  ++volume_counts_[location.shard];
}

void VolumeDirectory::remove_volume(const std::string& name) {
  leave_group(name);
  --volume_counts_[volumes_.extract(name).mapped().shard];
}

void VolumeDirectory::add_outcome(const std::string& request_id, const proto::ItemStatus& status) {
  if (outcomes_.is_full()) {
    evicted_request_index_ =
        std::max(evicted_request_index_, get_request_index(get_outcomes().front().request_id()));
  }
  Outcome outcome;
  outcome.set_request_id(request_id);
  *outcome.mutable_status() = status;
  outcomes_.add_value(std::move(outcome));
}

void VolumeDirectory::save_header(proto::ClusterCheckpointPiece::Header& header) const {
  header.set_last_volume(last_volume_.value);
  header.set_evicted_request_index(evicted_request_index_);
  header.set_filling_shard(filling_shard_.value);
  header.set_last_move(last_move_);
  for (const ShardId shard : removed_shards_) {
    header.add_removed_shards(shard.value);
  }
}

void VolumeDirectory::restore_piece(const proto::ClusterCheckpointPiece& piece) {
  if (piece.has_header()) {
    last_volume_ = VolumeId(piece.header().last_volume());
    evicted_request_index_ = piece.header().evicted_request_index();
    filling_shard_ = ShardId(piece.header().filling_shard());
    last_move_ = piece.header().last_move();
    for (const uint32_t shard : piece.header().removed_shards()) {
      removed_shards_.emplace(shard);
    }
  }
  for (const auto& volume : piece.volumes()) {
    VolumeLocation location = from_proto(volume.location());
    location.name_index = volume.name_index();
    location.is_pinned = volume.is_pinned();
    for (const auto& interval : volume.previous_shards()) {
      location.previous_shards.push_back(
          {interval.begin_index(), interval.end_index(), ShardId(interval.shard())});
    }
    add_volume(volume.name(), location, {volume.group(), volume.group_index()});
  }
  for (const auto& member : piece.lost_members()) {
    lost_members_[VolumeId(member.location().volume())] = {{member.group(), member.group_index()},
                                                           member.is_pinned()};
  }
  for (const proto::VolumeOperation& operation : piece.operations()) {
    add_operation(operation);
  }
  for (const Outcome& outcome : piece.outcomes()) {
    outcomes_.add_value(outcome);
  }
}

}  // namespace caldera
