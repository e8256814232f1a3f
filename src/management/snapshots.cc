#include "management/snapshots.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>

#include "management/object_ids.h"
#include "management/shard_moves.h"
#include "management/targets.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/snapshot_set.h"
#include "protocol/snapshot_set_methods.h"
#include "protocol/spanning_groups.h"
#include "protocol/staggered_calls.h"
#include "protocol/trash_name.h"
#include "protocol/volume_group_methods.h"

namespace caldera::management {
namespace {

using SnapshotsByVolume = std::map<std::string, std::vector<SnapshotInfo>>;

// The request is atomic, so that the failure of one member does not split a volume group.
proto::CreateSnapshotsRequest make_create_request() {
  proto::CreateSnapshotsRequest request;
  request.set_is_atomic(true);
  request.set_created_at_ms(get_wall_time().time_since_epoch() / 1ms);
  return request;
}

// Calls `visit` with the index and the description of each target that exists.
Task<Status> visit_existing_snapshots(
    Context context, const Targets& targets,
    std::function<Status(size_t, const proto::SnapshotInfo&)> visit) {
  return call_in_batches(
      context, targets, methods::kGetSnapshots, {},
      [&targets](proto::TargetsRequest& request, size_t index) {
        *request.add_targets() = targets[index].id;
      },
      [visit = std::move(visit)](const proto::GetSnapshotsResponse& response, int position,
                                 size_t index) {
        return from_item_status(response.statuses(position))
                   ? visit(index, response.snapshots(position))
                   : Status();
      });
}

// A repeated attempt ignores the snapshots that another attempt may have taken.
Task<Status> check_snapshots_absent(Context context, const Targets& targets) {
  return visit_existing_snapshots(
      context, targets,
      [context, &targets](size_t index, const proto::SnapshotInfo& snapshot) -> Status {
        if (context.is_replay() ||
            (context.is_repeated() && snapshot.request_index() >= context.get_attempt_index())) {
          return {};
        }
        return make_error(ErrorCode::kAlreadyExists, "snapshot '{}' already exists",
                          targets[index].name);
      });
}

// Returns a volume that has the snapshot, and prefers one whose snapshot is attached.
Task<Result<proto::FindSnapshotSetResponse>> find_snapshot_set(Context context,
                                                               const std::string& snapshot) {
  CO_RETURN_IF_ERROR(validate_name("snapshot", snapshot));
  proto::FindSnapshotSetRequest request;
  request.set_name(snapshot);
  proto::FindSnapshotSetResponse found;
  const auto read_shard = [&](ShardId shard) {
    return read_pages(context, shard, methods::kFindSnapshotSet, request, [&](const auto& page) {
      if (found.volume().empty() || !page.gateway().empty()) {
        found = page;
      }
    });
  };
  CO_RETURN_IF_ERROR(co_await read_between_moves(
      context, [&] { return run_for_each_shard(context, read_shard); }));
  co_return found;
}

// Whether the existing snapshot `name` cannot come from another attempt of the operation.
Task<Result<bool>> is_from_other_operation(Context context, SnapshotName name) {
  if (!context.is_repeated()) {
    co_return true;
  }
  // `name.volume` is the volume's current name, which may be newer than the first attempt.
  const auto targets = co_await resolve_snapshots({context.cluster, context.deadline}, {name});
  if (has_error(targets, ErrorCode::kNotFound)) {
    co_return make_error(ErrorCode::kBusy, "volume '{}' was renamed or deleted during the request",
                         name.volume);
  }
  CO_RETURN_IF_ERROR(targets);
  const Status status = co_await check_snapshots_absent(context, *targets);
  if (!has_error(status, ErrorCode::kAlreadyExists)) {
    CO_RETURN_IF_ERROR(status);
  }
  co_return !status;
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

// The requests for several snapshots depend on which of the volumes share a shard. That must be the
// same in all attempts.
Task<Result<Targets>> resolve_new_snapshots(Context context, std::vector<SnapshotName> names) {
  CO_ASSIGN_OR_RETURN(Targets targets, co_await resolve_snapshots(context, std::move(names)));
  const auto moved = std::ranges::find_if(targets, [](const Target& target) {
    return target.request_shard.value_or(target.shard) != target.shard;
  });
  if (moved != targets.end() &&
      (spans_shards(targets) ||
       std::ranges::adjacent_find(targets, std::not_equal_to(), &Target::request_shard) !=
           targets.end())) {
    co_return make_error(
        kRequestExpired,
        "the outcome is unknown: the volume of '{}' has moved between shards since "
        "the first request with this idempotency key",
        moved->name);
  }
  co_return targets;
}

Task<Result<proto::VolumeGroupList>> load_groups(Context context, const Targets& targets) {
  proto::FindVolumesRequest selection;
  for (const Target& target : targets) {
    selection.add_names(parse_snapshot_name(target.name)->volume);
  }
  return call_cluster_group(context, methods::kListVolumeGroups, std::move(selection));
}

// Takes the snapshots of the groups whose volumes among `targets` are in several shards. Returns
// the other targets.
Task<Result<Targets>> create_group_snapshots(Context context,
                                             const proto::VolumeGroupList& all_groups,
                                             Targets targets) {
  std::map<std::string, std::set<std::string>> volumes_by_snapshot;
  for (const Target& target : targets) {
    volumes_by_snapshot[target.id.snapshot()].insert(parse_snapshot_name(target.name)->volume);
  }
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

// Returns the requests of each shard. A group's snapshots of one name are in the same request.
std::map<ShardId, std::vector<Targets>> pack_batches(const proto::VolumeGroupList& all_groups,
                                                     const Targets& targets) {
  const auto group_names = index_group_names(all_groups);
  std::vector<Targets> units;
  std::map<std::pair<std::string, std::string>, size_t> unit_indexes;  // By group and snapshot.
  for (const Target& target : targets) {
    size_t index = units.size();
    if (const auto group = group_names.find(target.id.volume()); group != group_names.end()) {
      index = unit_indexes.try_emplace({group->second, target.id.snapshot()}, index).first->second;
    }
    (index == units.size() ? units.emplace_back() : units[index]).push_back(target);
  }
  std::map<ShardId, std::vector<Targets>> batches_by_shard;
  for (Targets& unit : units) {
    std::vector<Targets>& batches = batches_by_shard[unit.front().shard];
    if (batches.empty() || batches.back().size() + unit.size() > kMaxBatchSize) {
      batches.emplace_back();
    }
    std::ranges::move(unit, std::back_inserter(batches.back()));
  }
  return batches_by_shard;
}

Task<Status> create_batches(Context context, std::vector<Targets> batches) {
  for (const Targets& batch : batches) {
    CO_RETURN_IF_ERROR(co_await apply_to_targets(context, batch, methods::kCreateSnapshots,
                                                 make_create_request()));
  }
  co_return Status();
}

// Returns the groups within one shard of which only some volumes have `snapshot`.
Task<Result<std::vector<proto::VolumeGroup>>> find_partial_groups(
    Context context, const proto::VolumeGroupList& all_groups, std::string snapshot) {
  Targets targets;
  std::vector<int> group_indexes;  // One for each target.
  for (int index = 0; index < all_groups.groups_size(); ++index) {
    Targets members;
    for (const proto::VolumeLocation& location : all_groups.groups(index).locations()) {
      Target& member = members.emplace_back();
      member.shard = ShardId(location.shard());
      member.id.set_volume(location.volume());
      member.id.set_snapshot(snapshot);
    }
    if (!spans_shards(members)) {
      std::ranges::move(members, std::back_inserter(targets));
      group_indexes.resize(targets.size(), index);
    }
  }
  std::map<int, int> snapshot_counts;  // By group index.
  CO_RETURN_IF_ERROR(
      co_await visit_existing_snapshots(context, targets, [&](size_t index, const auto&) {
        ++snapshot_counts[group_indexes[index]];
        return Status();
      }));
  std::vector<proto::VolumeGroup> groups;
  for (const auto& [index, count] : snapshot_counts) {
    if (count != all_groups.groups(index).volumes_size()) {
      groups.push_back(all_groups.groups(index));
    }
  }
  co_return groups;
}

Task<Status> snapshot_all_shards(Context context, const std::string& snapshot, bool is_resumed,
                                 SnapshotSetProgress& progress) {
  proto::CreateSnapshotSetRequest request;
  request.set_name(snapshot);
  request.set_created_at_ms(get_wall_time().time_since_epoch() / 1ms);
  CO_ASSIGN_OR_RETURN(
      *request.mutable_request_id(),
      co_await assign_request_id(context, {ShardId(), methods::kCreateSnapshotSet.id}));
  CO_ASSIGN_OR_RETURN(const auto all_groups,
                      co_await call_cluster_group(context, methods::kListVolumeGroups, {}));
  SnapshotSet set(context.cluster, context.get_retry_options(), request, all_groups, progress);
  if (is_resumed || context.is_repeated()) {
    CO_ASSIGN_OR_RETURN(auto groups, co_await find_partial_groups(context, all_groups, snapshot));
    for (proto::VolumeGroup& group : groups) {
      set.add_separate_group(std::move(group));
    }
  }
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  std::vector<Task<Status>> tasks;
  tasks.push_back(run_staggered(context.cluster.get_group_layouts(),
                                std::bind_front(&SnapshotSet::snapshot_shard, &set)));
  tasks.push_back(set.snapshot_groups());
  if (const Status status = co_await run_all(std::move(tasks)); !status) {
    progress.errors.insert(progress.errors.begin(), status.error());
  }
  for (const Error& error : progress.errors) {
    if (error.code != ErrorCode::kAlreadyExists) {
      co_return make_error(
          error.code,
          "snapshot '{}' may be incomplete; repeat the request with 'resume' to finish it: {}",
          snapshot, error);
    }
  }
  if (!progress.errors.empty()) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "all volumes have the snapshot, except in {} groups; {}",
                         progress.errors.size(), progress.errors.front());
  }
  co_return Status();
}

Task<Result<SnapshotSetProgress>> create_snapshot_set(Context context, const std::string& snapshot,
                                                      bool is_resumed) {
  SnapshotSetProgress progress;
  CO_RETURN_IF_ERROR(co_await run_with_moves_held(
      context, snapshot_all_shards(context, snapshot, is_resumed, progress),
      "repeat the request with 'resume' to take the missing snapshots"));
  co_return progress;
}

SnapshotInfo make_snapshot_info(const proto::SnapshotInfo& message) {
  return {.volume = message.volume_name(),
          .name = message.name(),
          .id = format_snapshot_id(message),
          .created_at = WallTime(message.created_at_ms() * 1ms),
          .size_bytes = message.size_bytes(),
          .gateway = message.gateway().empty() ? std::nullopt : std::optional(message.gateway()),
          .clients = make_client_list(message.clients()),
          .attachment = AttachmentId(message.attachment()),
          .request_index = message.request_index()};
}

Task<Status> list_shard_snapshots(Context context, ShardId shard, uint64_t volume,
                                  SnapshotsByVolume& snapshots) {
  CO_ASSIGN_OR_RETURN(const auto listed, co_await load_shard_snapshots(context, shard, volume));
  for (const proto::SnapshotInfo& snapshot : listed) {
    if (is_trash_name(snapshot.volume_name())) {
      continue;
    }
    snapshots[snapshot.volume_name()].push_back(make_snapshot_info(snapshot));
  }
  co_return Status();
}

Task<Status> snapshot_named_volumes(Context context, std::vector<SnapshotName> names) {
  CO_ASSIGN_OR_RETURN(Targets targets, co_await resolve_new_snapshots(context, names));
  CO_RETURN_IF_ERROR(co_await check_snapshots_absent(context, targets));
  proto::VolumeGroupList groups;
  if (spans_shards(targets) || targets.size() > kMaxBatchSize) {
    CO_ASSIGN_OR_RETURN(groups, co_await load_groups(context, targets));
    // A volume that was renamed since its lookup is missing from `groups`, and would split its
    // group.
    CO_RETURN_IF_ERROR(co_await resolve_snapshots(context, std::move(names)));
    CO_ASSIGN_OR_RETURN(targets,
                        co_await create_group_snapshots(context, groups, std::move(targets)));
  }
  std::vector<Task<Status>> tasks;
  for (auto& [shard, batches] : pack_batches(groups, targets)) {
    tasks.push_back(create_batches(context, std::move(batches)));
  }
  co_return co_await run_all(std::move(tasks));
}

Task<Status> snapshot_atomically(Context context, std::vector<SnapshotName> names) {
  CO_ASSIGN_OR_RETURN(const Targets targets,
                      co_await resolve_new_snapshots(context, std::move(names)));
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
  co_return co_await apply_to_targets(context, targets, methods::kCreateSnapshots,
                                      make_create_request());
}

// A shard refuses an atomic request of which only some volumes have moved.
Task<Status> keep_volumes_together(Context context, size_t volume_count, Task<Status> operation) {
  return volume_count > 1 ? run_with_moves_held(context, std::move(operation), "")
                          : std::move(operation);
}

}  // namespace

Task<Status> create_snapshots(Context context, std::vector<SnapshotName> names) {
  CO_RETURN_IF_ERROR(validate_snapshot_names(names));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  const size_t count = names.size();
  co_return co_await keep_volumes_together(context, count,
                                           snapshot_named_volumes(context, std::move(names)));
}

Task<Status> create_target_snapshot(Context context, Target target) {
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  proto::CreateSnapshotsRequest request = make_create_request();
  request.set_is_temporary(true);
  const Targets targets{std::move(target)};
  co_return co_await apply_to_targets(context, targets, methods::kCreateSnapshots,
                                      std::move(request));
}

Task<Status> delete_target_snapshot(Context context, Target target) {
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  const Targets targets{std::move(target)};
  co_return co_await apply_to_targets(context, targets, methods::kDeleteSnapshots);
}

Task<Status> create_atomic_snapshots(Context context, std::vector<SnapshotName> names) {
  if (names.size() > kMaxBatchSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} atomic snapshots exceed the limit of {}",
                         names.size(), kMaxBatchSize);
  }
  CO_RETURN_IF_ERROR(validate_snapshot_names(names));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  const size_t count = names.size();
  co_return co_await keep_volumes_together(context, count,
                                           snapshot_atomically(context, std::move(names)));
}

Task<Result<uint64_t>> create_snapshot_of_all_volumes(Context context, std::string snapshot) {
  CO_ASSIGN_OR_RETURN(const auto found, co_await find_snapshot_set(context, snapshot));
  bool is_name_used = false;
  if (!found.volume().empty()) {
    const SnapshotName name{found.volume(), snapshot};
    CO_ASSIGN_OR_RETURN(is_name_used, co_await is_from_other_operation(context, name));
  }
  if (is_name_used) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        "snapshot '{}' already exists; with 'resume', only the missing ones are taken",
        format_snapshot_name({found.volume(), snapshot}));
  }
  CO_ASSIGN_OR_RETURN(const SnapshotSetProgress counts,
                      co_await create_snapshot_set(context, snapshot, /*is_resumed=*/false));
  if (counts.existing_count != 0) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "{} volumes got a snapshot '{}' from a concurrent operation",
                         counts.existing_count, snapshot);
  }
  co_return counts.created_count;
}

Task<Result<uint64_t>> resume_snapshot_of_all_volumes(Context context, std::string snapshot) {
  CO_RETURN_IF_ERROR(validate_name("snapshot", snapshot));
  CO_ASSIGN_OR_RETURN(const SnapshotSetProgress counts,
                      co_await create_snapshot_set(context, snapshot, /*is_resumed=*/true));
  co_return counts.created_count + counts.existing_count;
}

Task<Result<uint64_t>> delete_snapshot_of_all_volumes(Context context, std::string snapshot) {
  CO_RETURN_IF_ERROR(validate_name("snapshot", snapshot));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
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
  const auto delete_in_shard = [&](ShardId shard) {
    return read_pages(context, shard, methods::kDeleteSnapshotSet, request, [&](const auto& page) {
      deleted_count += page.deleted_count();
      attached_count += page.attached_count();
    });
  };
  CO_RETURN_IF_ERROR(co_await run_with_moves_held(
      context, run_in_shards_staggered(context, delete_in_shard), "repeat the request"));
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
    CO_RETURN_IF_ERROR(co_await read_between_moves(context, [&] {
      snapshots.clear();
      return run_for_each_shard(context, [&](ShardId shard) {
        return list_shard_snapshots(context, shard, 0, snapshots);
      });
    }));
  }
  std::vector<SnapshotInfo> sorted;
  for (auto& [name, volume_snapshots] : snapshots) {
    std::ranges::move(volume_snapshots, std::back_inserter(sorted));
  }
  co_return sorted;
}

Task<Result<SnapshotInfo>> get_snapshot_info(Context context, SnapshotName name) {
  CO_ASSIGN_OR_RETURN(const Targets targets,
                      co_await resolve_snapshots(context, {std::move(name)}));
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await get_snapshots(context, targets));
  co_return make_snapshot_info(snapshots.front());
}

Task<Status> roll_back_snapshot(Context context, SnapshotName name) {
  CO_RETURN_IF_ERROR(validate_snapshot_names({&name, 1}));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, {name}));
  // A shard checks the protection only from format version 4 on.
  if (!context.is_repeated()) {
    CO_ASSIGN_OR_RETURN(const auto volumes, co_await get_volumes(context, targets));
    CO_RETURN_IF_ERROR(check_unprotected(name.volume, volumes.front().is_protected()));
  }
  co_return co_await apply_to_targets(context, targets, methods::kRollbackVolumes);
}

Task<Status> delete_snapshots(Context context, std::vector<SnapshotName> names) {
  CO_RETURN_IF_ERROR(validate_snapshot_names(names));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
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
