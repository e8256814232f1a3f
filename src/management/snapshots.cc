#include "management/snapshots.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "management/targets.h"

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

// Checks that no volume has a snapshot called `snapshot`.
Task<Status> check_snapshot_name_unused(Context context, const std::string& snapshot) {
  Targets targets;
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(context, [&](ShardId shard) {
    return read_pages(context, shard, methods::kListVolumes, {}, [&, shard](const auto& page) {
      for (const proto::VolumeInfo& volume : page.volumes()) {
        if (volume.snapshot_count() != 0) {
          Target& target =
              targets.emplace_back(format_snapshot_name({volume.name(), snapshot}), shard);
          target.id.set_volume(volume.volume());
          target.id.set_snapshot(snapshot);
        }
      }
    });
  }));
  co_return co_await check_snapshots_absent(context, targets);
}

Task<Status> create_snapshot_in_shard(Context context, ShardId shard,
                                      proto::CreateSnapshotsRequest request,
                                      uint64_t& volume_count) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call_shard(context, shard, methods::kCreateSnapshots, request));
  volume_count += response.created_count();
  if (response.existing_count() != 0) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "{} volumes got a snapshot '{}' from a concurrent operation",
                         response.existing_count(), request.all_volumes_snapshot());
  }
  co_return Status();
}

Task<Status> list_shard_snapshots(Context context, ShardId shard, uint64_t volume,
                                  SnapshotsByVolume& snapshots) {
  proto::ListSnapshotsRequest request;
  request.set_volume(volume);
  return read_pages(
      context, shard, methods::kListSnapshots, request, [&snapshots](const auto& page) {
        for (const proto::SnapshotInfo& snapshot : page.snapshots()) {
          snapshots[snapshot.volume_name()].push_back(
              {.volume = snapshot.volume_name(),
               .name = snapshot.name(),
               .created_at = WallTime(snapshot.created_at_ms() * 1ms),
               .size_bytes = snapshot.size_bytes(),
               .gateway =
                   snapshot.gateway().empty() ? std::nullopt : std::optional(snapshot.gateway())});
        }
      });
}

}  // namespace

Task<Status> create_snapshots(Context context, std::vector<SnapshotName> names) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, std::move(names)));
  if (!context.is_repeated()) {
    CO_RETURN_IF_ERROR(co_await check_snapshots_absent(context, targets));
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
  const auto other = std::ranges::adjacent_find(targets, std::not_equal_to(), &Target::shard);
  if (other != targets.end()) {
    co_return make_error(ErrorCode::kConflict,
                         "atomic snapshots need volumes of one shard, but '{}' is in shard {} and "
                         "'{}' in shard {}: create one volume in the shard of the other",
                         other[0].name, other[0].shard, other[1].name, other[1].shard);
  }
  proto::CreateSnapshotsRequest request = make_create_request();
  request.set_is_atomic(true);
  co_return co_await apply_to_targets(context, targets, methods::kCreateSnapshots, request);
}

Task<Result<uint64_t>> create_snapshot_of_all_volumes(Context context, std::string snapshot) {
  CO_RETURN_IF_ERROR(validate_name("snapshot", snapshot));
  if (!context.is_repeated()) {
    CO_RETURN_IF_ERROR(co_await check_snapshot_name_unused(context, snapshot));
  }
  proto::CreateSnapshotsRequest request = make_create_request();
  request.set_all_volumes_snapshot(snapshot);
  uint64_t volume_count = 0;
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(context, [&](ShardId shard) {
    return create_snapshot_in_shard(context, shard, request, volume_count);
  }));
  co_return volume_count;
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
