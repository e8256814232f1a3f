#include "management/snapshots.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>

#include "management/targets.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/snapshot_set_methods.h"
#include "protocol/spanning_groups.h"
#include "protocol/staggered_calls.h"
#include "protocol/trash_name.h"
#include "protocol/volume_group_methods.h"

namespace caldera::management {
namespace {

using SnapshotsByVolume = std::map<std::string, std::vector<SnapshotInfo>>;

proto::CreateSnapshotsRequest make_create_request() {
  proto::CreateSnapshotsRequest request;
  request.set_created_at_ms(get_wall_time().time_since_epoch() / 1ms);
  return request;
}

Task<Status> check_snapshots_absent(Context context, const Targets& targets) {
  return call_in_batches(
      context, targets, methods::kGetSnapshots, {},
      [&targets](proto::TargetsRequest& request, size_t index) {
        *request.add_targets() = targets[index].id;
      },
      [&targets](const proto::GetSnapshotsResponse& response, int position,
                 size_t index) -> Status {
        if (from_item_status(response.statuses(position))) {
          return make_error(ErrorCode::kAlreadyExists, "snapshot '{}' already exists",
                            targets[index].name);
        }
        return {};
      });
}

// Returns a volume that has the snapshot, and prefers one whose snapshot is attached.
Task<Result<proto::FindSnapshotSetResponse>> find_snapshot_set(Context context,
                                                               const std::string& snapshot) {
  CO_RETURN_IF_ERROR(validate_name("snapshot", snapshot));
  proto::FindSnapshotSetRequest request;
  request.set_name(snapshot);
  proto::FindSnapshotSetResponse found;
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(context, [&](ShardId shard) {
    return read_pages(context, shard, methods::kFindSnapshotSet, request, [&](const auto& page) {
      if (found.volume().empty() || !page.gateway().empty()) {
        found = page;
      }
    });
  }));
  co_return found;
}

// As run_for_each_shard(), for tasks that delay commits.
template <typename Function>
Task<Status> run_in_shards_staggered(Context context, Function make_task) {
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  co_return co_await run_staggered(context.cluster.get_group_layouts(), make_task);
}

Task<Status> create_snapshots_across_shards(Context context, const proto::VolumeGroup& group,
                                            std::string snapshot) {
  proto::ChangeVolumesRequest request = make_group_snapshot_request(group, snapshot);
  const Attempt::Sequence sequence{ShardId(), methods::kChangeVolumes.id, hash_members(group)};
  CO_ASSIGN_OR_RETURN(*request.mutable_request_id(), co_await assign_request_id(context, sequence));
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kChangeVolumes, request));
  co_return Status();
}

bool spans_shards(const Targets& targets) {
  return std::ranges::adjacent_find(targets, std::not_equal_to(), &Target::shard) != targets.end();
}

// Takes the snapshots of the groups whose volumes among `targets` are in several shards. Returns
// the other targets.
Task<Result<Targets>> create_group_snapshots(Context context, Targets targets) {
  proto::FindVolumesRequest selection;
  std::map<std::string, std::set<std::string>> volumes_by_snapshot;
  for (const Target& target : targets) {
    const std::string volume = parse_snapshot_name(target.name)->volume;
    selection.add_names(volume);
    volumes_by_snapshot[target.id.snapshot()].insert(volume);
  }
  CO_ASSIGN_OR_RETURN(const auto all_groups,
                      co_await call_cluster_group(context, methods::kListVolumeGroups, selection));
  std::erase_if(volumes_by_snapshot, [](const auto& entry) { return entry.second.size() == 1; });
  std::set<std::string> created_names;
  for (const auto& [snapshot, volumes] : volumes_by_snapshot) {
    const SpanningGroups groups(all_groups,
                                [&](const auto& name) { return volumes.contains(name); });
    CO_RETURN_IF_ERROR(co_await groups.run_for_each([&](const proto::VolumeGroup& group) {
      for (const std::string& volume : group.volumes()) {
        created_names.insert(format_snapshot_name({volume, snapshot}));
      }
      return create_snapshots_across_shards(context, group, snapshot);
    }));
  }
  std::erase_if(targets, [&](const Target& target) { return created_names.contains(target.name); });
  co_return targets;
}

struct SnapshotSetCounts {
  uint64_t created_count = 0;
  uint64_t existing_count = 0;
};

Task<Status> create_set_in_shard(Context context, ShardId shard,
                                 proto::CreateSnapshotSetRequest request,
                                 SnapshotSetCounts& counts) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call_shard(context, shard, methods::kCreateSnapshotSet, request));
  counts.created_count += response.created_count();
  counts.existing_count += response.existing_count();
  co_return Status();
}

// Fails if only some of the volumes have the snapshot, because the others can no longer match it.
Task<Status> create_set_in_group(Context context, const proto::VolumeGroup& group,
                                 std::string snapshot, SnapshotSetCounts& counts) {
  const Status status = co_await create_snapshots_across_shards(context, group, snapshot);
  if (has_error(status, ErrorCode::kAlreadyExists)) {
    std::vector<SnapshotName> names;
    for (const std::string& volume : group.volumes()) {
      names.push_back({volume, snapshot});
    }
    CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, names));
    if (co_await get_snapshots(context, targets)) {
      counts.existing_count += group.volumes_size();
      co_return Status();
    }
  }
  CO_RETURN_IF_ERROR(status);
  counts.created_count += group.volumes_size();
  co_return Status();
}

Task<Result<SnapshotSetCounts>> create_snapshot_set(Context context, const std::string& snapshot) {
  proto::CreateSnapshotSetRequest request;
  request.set_name(snapshot);
  request.set_created_at_ms(get_wall_time().time_since_epoch() / 1ms);
  SnapshotSetCounts counts;
  CO_ASSIGN_OR_RETURN(const auto all_groups,
                      co_await call_cluster_group(context, methods::kListVolumeGroups, {}));
  const SpanningGroups groups(all_groups, [](const std::string&) { return true; });
  std::vector<Task<Status>> tasks;
  tasks.push_back(run_in_shards_staggered(context, [&](ShardId shard) {
    return create_set_in_shard(context, shard, groups.exclude_volumes(request, shard), counts);
  }));
  tasks.push_back(groups.run_for_each([&](const proto::VolumeGroup& group) {
    return create_set_in_group(context, group, snapshot, counts);
  }));
  const Status status = co_await run_all(std::move(tasks));
  if (!status) {
    co_return make_error(
        status.error().code,
        "snapshot '{}' may be incomplete; repeat the request with 'resume' to finish it: {}",
        snapshot, status.error());
  }
  co_return counts;
}

Task<Status> list_shard_snapshots(Context context, ShardId shard, uint64_t volume,
                                  SnapshotsByVolume& snapshots) {
  CO_ASSIGN_OR_RETURN(const auto listed, co_await load_shard_snapshots(context, shard, volume));
  for (const proto::SnapshotInfo& snapshot : listed) {
    if (is_trash_name(snapshot.volume_name())) {
      continue;
    }
    snapshots[snapshot.volume_name()].push_back(
        {.volume = snapshot.volume_name(),
         .name = snapshot.name(),
         .created_at = WallTime(snapshot.created_at_ms() * 1ms),
         .size_bytes = snapshot.size_bytes(),
         .gateway = snapshot.gateway().empty() ? std::nullopt : std::optional(snapshot.gateway())});
  }
  co_return Status();
}

}  // namespace

Task<Status> create_snapshots(Context context, std::vector<SnapshotName> names) {
  CO_ASSIGN_OR_RETURN(Targets targets, co_await resolve_snapshots(context, std::move(names)));
  if (!context.is_repeated()) {
    CO_RETURN_IF_ERROR(co_await check_snapshots_absent(context, targets));
  }
  if (spans_shards(targets)) {
    CO_ASSIGN_OR_RETURN(targets, co_await create_group_snapshots(context, std::move(targets)));
  }
  co_return co_await apply_to_targets(context, targets, methods::kCreateSnapshots,
                                      make_create_request());
}

Task<Status> create_atomic_snapshots(Context context, std::vector<SnapshotName> names) {
  if (names.size() > kMaxBatchSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} atomic snapshots exceed the limit of {}",
                         names.size(), kMaxBatchSize);
  }
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, std::move(names)));
  if (spans_shards(targets)) {
    proto::VolumeGroup group;
    for (const Target& target : targets) {
      if (target.id.snapshot() != targets.front().id.snapshot()) {
        co_return make_error(
            ErrorCode::kConflict,
            "atomic snapshots in several shards need one name, but got '{}' and '{}'",
            targets.front().name, target.name);
      }
      group.add_volumes(parse_snapshot_name(target.name)->volume);
    }
    co_return co_await create_snapshots_across_shards(context, group,
                                                      targets.front().id.snapshot());
  }
  proto::CreateSnapshotsRequest request = make_create_request();
  request.set_is_atomic(true);
  co_return co_await apply_to_targets(context, targets, methods::kCreateSnapshots, request);
}

Task<Result<uint64_t>> create_snapshot_of_all_volumes(Context context, std::string snapshot) {
  CO_ASSIGN_OR_RETURN(const auto found, co_await find_snapshot_set(context, snapshot));
  if (!found.volume().empty() && !context.is_repeated()) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        "snapshot '{}' already exists; with 'resume', only the missing ones are taken",
        format_snapshot_name({found.volume(), snapshot}));
  }
  CO_ASSIGN_OR_RETURN(const SnapshotSetCounts counts,
                      co_await create_snapshot_set(context, snapshot));
  if (counts.existing_count != 0) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "{} volumes got a snapshot '{}' from a concurrent operation",
                         counts.existing_count, snapshot);
  }
  co_return counts.created_count;
}

Task<Result<uint64_t>> resume_snapshot_of_all_volumes(Context context, std::string snapshot) {
  CO_RETURN_IF_ERROR(validate_name("snapshot", snapshot));
  CO_ASSIGN_OR_RETURN(const SnapshotSetCounts counts,
                      co_await create_snapshot_set(context, snapshot));
  co_return counts.created_count + counts.existing_count;
}

Task<Result<uint64_t>> delete_snapshot_of_all_volumes(Context context, std::string snapshot) {
  CO_ASSIGN_OR_RETURN(const auto found, co_await find_snapshot_set(context, snapshot));
  if (found.volume().empty() && !context.is_repeated()) {
    co_return make_error(ErrorCode::kNotFound, "no volume has a snapshot '{}'", snapshot);
  }
  CO_RETURN_IF_ERROR(
      check_detached(format_snapshot_name({found.volume(), snapshot}), found.gateway()));
  proto::DeleteSnapshotSetRequest request;
  request.set_name(snapshot);
  uint64_t deleted_count = 0;
  uint64_t attached_count = 0;
  CO_RETURN_IF_ERROR(co_await run_in_shards_staggered(context, [&](ShardId shard) {
    return read_pages(context, shard, methods::kDeleteSnapshotSet, request, [&](const auto& page) {
      deleted_count += page.deleted_count();
      attached_count += page.attached_count();
    });
  }));
  if (attached_count != 0) {
    co_return make_error(
        ErrorCode::kConflict,
        "a concurrent operation attached {} snapshots '{}', which were not deleted", attached_count,
        snapshot);
  }
  co_return deleted_count;
}

Task<Result<std::vector<SnapshotInfo>>> list_snapshots(Context context,
                                                       std::optional<std::string> volume) {
  SnapshotsByVolume snapshots;
  if (volume) {
    CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {*volume}));
    CO_RETURN_IF_ERROR(co_await list_shard_snapshots(context, targets.front().shard,
                                                     targets.front().id.volume(), snapshots));
  } else {
    CO_RETURN_IF_ERROR(co_await run_for_each_shard(context, [&](ShardId shard) {
      return list_shard_snapshots(context, shard, 0, snapshots);
    }));
  }
  std::vector<SnapshotInfo> sorted;
  for (auto& [name, volume_snapshots] : snapshots) {
    std::ranges::move(volume_snapshots, std::back_inserter(sorted));
  }
  co_return sorted;
}

Task<Status> roll_back_snapshot(Context context, SnapshotName name) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, {name}));
  co_return co_await apply_to_targets(context, targets, methods::kRollbackVolumes);
}

Task<Status> delete_snapshots(Context context, std::vector<SnapshotName> names) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, std::move(names)));
  if (!context.is_repeated()) {
    CO_ASSIGN_OR_RETURN(const auto snapshots, co_await get_snapshots(context, targets));
    for (size_t index = 0; index < targets.size(); ++index) {
      CO_RETURN_IF_ERROR(check_detached(targets[index].name, snapshots[index].gateway()));
    }
  }
  co_return co_await apply_to_targets(context, targets, methods::kDeleteSnapshots);
}

}  // namespace caldera::management
