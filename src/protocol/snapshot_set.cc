#include "protocol/snapshot_set.h"

#include <algorithm>

#include "protocol/cluster_management_methods.h"
#include "protocol/request_id.h"
#include "protocol/snapshot_set_methods.h"
#include "protocol/volume_methods.h"
#include "runtime/retry.h"

namespace caldera {
namespace {

// Each retry follows a rename or a deletion of one of the group's volumes.
constexpr int kMaxRetryCount = 16;

}  // namespace

SnapshotSet::SnapshotSet(ClusterClient& cluster, RetryOptions retry,
                         proto::CreateSnapshotSetRequest request,
                         const proto::VolumeGroupList& all_groups, SnapshotSetProgress& progress)
    : cluster_(cluster),
      retry_(retry),
      request_(std::move(request)),
      group_names_(index_group_names(all_groups)),
      progress_(progress) {
  const auto is_selected = [this](const std::string& volume) {
    return volume.starts_with(request_.volume_prefix());
  };
  groups_ = SpanningGroups(all_groups, is_selected).get_groups();
}

Task<Status> SnapshotSet::snapshot_shard(ShardId shard) {
  proto::CreateSnapshotSetRequest request = request_;
  for (const proto::VolumeGroup& group : groups_) {
    for (const proto::VolumeLocation& location : group.locations()) {
      if (location.shard() == shard.value) {
        request.add_excluded_volumes(location.volume());
      }
    }
  }
  std::ranges::sort(*request.mutable_excluded_volumes());
  const auto response = co_await retry_while_busy(retry_.deadline, [&] {
    return cluster_.call_shard(shard, methods::kCreateSnapshotSet, request, retry_);
  });
  called_shards_.insert(shard);
  shard_called_.notify_all();
  CO_RETURN_IF_ERROR(response);
  progress_.created_count += response->created_count();
  progress_.existing_count += response->existing_count();
  add_unwitnessed_change(progress_.unwitnessed_changes, shard, response->unwitnessed_position());
  progress_.update_time = get_time();
  co_return co_await snapshot_each_group(list_omitted_groups(shard, request, *response));
}

std::vector<proto::VolumeGroup> SnapshotSet::list_omitted_groups(
    ShardId shard, const proto::CreateSnapshotSetRequest& request,
    const proto::CreateSnapshotSetResponse& response) const {
  std::map<std::string, proto::VolumeGroup> groups_by_name;
  for (const uint64_t volume : response.excluded_volumes()) {
    if (!std::ranges::binary_search(request.excluded_volumes(), volume)) {
      const auto position = group_names_.find(volume);
      const std::string name =
          position == group_names_.end() ? fmt::format("volume {}", volume) : position->second;
      proto::VolumeLocation& location = *groups_by_name[name].add_locations();
      location.set_volume(volume);
      location.set_shard(shard.value);
    }
  }
  std::vector<proto::VolumeGroup> groups;
  for (auto& [name, group] : groups_by_name) {
    group.set_name(name);
    groups.push_back(std::move(group));
  }
  return groups;
}

Task<Status> SnapshotSet::snapshot_each_group(std::vector<proto::VolumeGroup> groups) {
  std::vector<Task<Status>> tasks;
  tasks.reserve(groups.size());
  for (proto::VolumeGroup& group : groups) {
    tasks.push_back(snapshot_group(std::move(group)));
  }
  return run_all(std::move(tasks));
}

Task<Status> SnapshotSet::snapshot_group(proto::VolumeGroup group) {
  // A group with a shard that is down must neither hold a slot nor lock its names.
  for (const proto::VolumeLocation& location : group.locations()) {
    while (!called_shards_.contains(ShardId(location.shard()))) {
      co_await shard_called_.wait();
    }
  }
  const Semaphore::Permit permit = co_await group_slots_.acquire();
  if (const Status status = co_await snapshot_members(group); !status) {
    progress_.failed_count += group.locations_size();
    progress_.errors.push_back(
        {status.error().code, fmt::format("volume group '{}': {}", group.name(), status.error())});
  }
  progress_.update_time = get_time();
  co_return Status();
}

Task<Status> SnapshotSet::snapshot_members(proto::VolumeGroup& group) {
  for (int retry_count = 0;; ++retry_count) {
    if (retry_count != 0 || group.volumes().empty()) {
      CO_RETURN_IF_ERROR(co_await refresh_members(group));
    }
    const Status status = co_await request_snapshots(group, retry_count);
    if (has_error(status, ErrorCode::kAlreadyExists)) {
      co_return co_await count_existing_snapshots(group);
    }
    if (!has_error(status, ErrorCode::kNotFound) || retry_count == kMaxRetryCount) {
      progress_.created_count += status ? group.volumes_size() : 0;
      co_return status;
    }
  }
}

Task<Status> SnapshotSet::request_snapshots(const proto::VolumeGroup& group, int retry_count) {
  if (group.volumes().empty()) {
    co_return Status();
  }
  proto::ChangeVolumesRequest request = make_group_snapshot_request(group, request_.name());
  request.set_request_id(
      fmt::format("{}/{:x}/{}", request_.request_id(), hash_members(group), retry_count));
  proto::ChangeVolumesRequest::Snapshot& snapshot = *request.mutable_snapshot();
  snapshot.set_schedule(request_.run().schedule());
  if (cluster_.get_format_version() >= kFormatVersion3) {
    snapshot.set_run(request_.run().run());
    for (const proto::VolumeLocation& location : group.locations()) {
      snapshot.add_volumes(location.volume());
    }
  }
  CO_RETURN_IF_ERROR(co_await retry_while_busy(retry_.deadline, [&] {
    return cluster_.get_cluster_group().call(methods::kChangeVolumes, request, retry_);
  }));
  co_return Status();
}

Task<Status> SnapshotSet::refresh_members(proto::VolumeGroup& group) {
  proto::VolumeGroup current;
  current.set_name(group.name());
  for (const proto::VolumeLocation& location : group.locations()) {
    proto::GetVolumesRequest request;
    request.add_volumes(location.volume());
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await cluster_.call_shard(ShardId(location.shard()),
                                                     methods::kGetVolumes, request, retry_));
    if (from_item_status(response.statuses(0))) {
      current.add_volumes(response.volumes(0).name());
      *current.add_locations() = location;
    }
  }
  group = std::move(current);
  co_return Status();
}

// Fails if only some of the volumes have the snapshot, because the others can no longer match it.
Task<Status> SnapshotSet::count_existing_snapshots(const proto::VolumeGroup& group) {
  std::vector<std::string> missing_names;
  // An earlier instance may have taken them, when the group had other members.
  const uint64_t start_index =
      request_.has_run() ? request_.run().run() : get_request_index(request_.request_id());
  uint64_t created_count = 0;
  uint64_t existing_count = 0;
  for (int index = 0; index < group.volumes_size(); ++index) {
    const proto::VolumeLocation& location = group.locations(index);
    proto::TargetsRequest request;
    proto::Target& target = *request.add_targets();
    target.set_volume(location.volume());
    target.set_snapshot(request_.name());
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await cluster_.call_shard(ShardId(location.shard()),
                                                     methods::kGetSnapshots, request, retry_));
    if (!from_item_status(response.statuses(0))) {
      missing_names.push_back(group.volumes(index));
    }
    // The response of the shard has already counted a snapshot with `start_index`.
    const uint64_t snapshot_index = response.snapshots(0).request_index();
    if (is_after_request(snapshot_index, start_index)) {
      ++created_count;
    } else if (start_index == 0 || snapshot_index < start_index) {
      ++existing_count;
    }
  }
  if (!missing_names.empty()) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "snapshot '{}' already exists, except on {} of its volumes, such as '{}', "
                         "which can no longer get it at the same instant: delete the group's "
                         "snapshots of that name, or use another name",
                         request_.name(), missing_names.size(), missing_names.front());
  }
  progress_.created_count += created_count;
  progress_.existing_count += existing_count;
  co_return Status();
}

}  // namespace caldera
