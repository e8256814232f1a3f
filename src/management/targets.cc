#include "management/targets.h"

#include "protocol/cluster_management_methods.h"

namespace caldera::management {
namespace {

Task<Result<proto::FindVolumesResponse>> query_directory(Context context,
                                                         std::span<const std::string> names) {
  proto::FindVolumesResponse found;
  for (const auto batch : split_into_batches(names)) {
    proto::FindVolumesRequest request;
    request.set_request_index(context.get_attempt_index());
    request.mutable_names()->Add(batch.begin(), batch.end());
    CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await call_cluster_group(context, methods::kFindVolumes, std::move(request)));
    found.MergeFrom(response);
  }
  co_return found;
}

// Makes a target for each element of `volume_names`, which may repeat.
Task<Result<Targets>> locate_volumes(Context context, std::vector<std::string> volume_names) {
  CO_ASSIGN_OR_RETURN(const auto found, co_await query_directory(context, volume_names));
  const bool uses_request_shards =
      context.has_key() && found.request_shards_size() == found.locations_size();
  Targets targets(volume_names.size());
  for (size_t index = 0; index < targets.size(); ++index) {
    const proto::VolumeLocation& location = found.locations().at(static_cast<int>(index));
    if (location.volume() == 0 && !context.is_replay()) {
      co_return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", volume_names[index]);
    }
    targets[index].name = std::move(volume_names[index]);
    targets[index].shard =
        location.volume() == 0 ? context.attempt->replay_shard : ShardId(location.shard());
    targets[index].id.set_volume(location.volume());
    if (uses_request_shards && location.volume() != 0) {
      targets[index].request_shard = ShardId(found.request_shards(static_cast<int>(index)));
    }
  }
  co_return targets;
}

Task<Status> locate_in_shard(Context context, ShardId shard, std::span<const uint64_t> ids,
                             std::map<uint64_t, Target>& targets) {
  for (const auto batch : split_into_batches(ids)) {
    proto::GetVolumesRequest request;
    request.mutable_volumes()->Add(batch.begin(), batch.end());
    ShardId current_shard = shard;
    auto result =
        co_await call_current_shard(context, current_shard, methods::kGetVolumes, request);
    // Only some of the volumes have left this shard.
    if (has_error(result, kVolumeMoved) && batch.size() > 1) {
      for (const auto half : split_into_batches(batch, (batch.size() + 1) / 2)) {
        CO_RETURN_IF_ERROR(co_await locate_in_shard(context, shard, half, targets));
      }
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto response, std::move(result));
    for (int index = 0; index < request.volumes_size(); ++index) {
      if (from_item_status(response.statuses(index))) {
        Target& target = targets[batch[index]] = {response.volumes(index).name(), current_shard};
        target.id.set_volume(batch[index]);
      }
    }
  }
  co_return Status();
}

}  // namespace

Result<ShardId> get_change_shard(const Target& target) {
  if (target.request_shard == ShardId()) {
    return make_error(kRequestExpired,
                      "the outcome is unknown: '{}' has moved between shards twice since the first "
                      "request with this idempotency key",
                      target.name);
  }
  return target.request_shard.value_or(target.shard);
}

Task<Status> locate_volume_ids(Context context, std::vector<uint64_t> ids,
                               std::map<uint64_t, Target>& targets) {
  const auto is_located = [&](uint64_t id) { return targets.contains(id); };
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  std::map<ShardId, std::optional<Status>> statuses;
  TaskScope tasks;
  for (const ShardId shard : context.cluster.get_shards()) {
    tasks.spawn(store_result(locate_in_shard(context, shard, ids, targets), statuses[shard]));
  }
  while (!std::ranges::all_of(ids, is_located)) {
    if (tasks.empty()) {
      for (const auto& [shard, status] : statuses) {
        CO_RETURN_IF_ERROR(status.value_or(Status()));
      }
      break;
    }
    co_await tasks.wait_for_next();
  }
  co_return Status();
}

Task<Result<std::vector<proto::VolumeLocation>>> find_volumes(Context context,
                                                              std::span<const std::string> names) {
  CO_ASSIGN_OR_RETURN(const auto found, co_await query_directory(context, names));
  co_return std::vector(found.locations().begin(), found.locations().end());
}

Task<Result<Targets>> resolve_volumes(Context context, std::vector<std::string> names) {
  CO_RETURN_IF_ERROR(validate_volume_names(names));
  co_return co_await locate_volumes(context, std::move(names));
}

Task<Result<Targets>> resolve_snapshots(Context context, std::vector<SnapshotName> names) {
  CO_RETURN_IF_ERROR(validate_snapshot_names(names));
  std::vector<std::string> volume_names;
  volume_names.reserve(names.size());
  for (const SnapshotName& name : names) {
    volume_names.push_back(name.volume);
  }
  CO_ASSIGN_OR_RETURN(Targets targets, co_await locate_volumes(context, std::move(volume_names)));
  for (size_t index = 0; index < targets.size(); ++index) {
    targets[index].name = format_snapshot_name(names[index]);
    targets[index].id.set_snapshot(names[index].snapshot);
  }
  co_return targets;
}

Task<Result<std::vector<proto::VolumeInfo>>> get_volumes(Context context, const Targets& targets) {
  std::vector<proto::VolumeInfo> volumes(targets.size());
  if (context.is_replay()) {
    co_return volumes;
  }
  CO_RETURN_IF_ERROR(co_await call_in_batches(
      context, targets, methods::kGetVolumes, {},
      [&](proto::GetVolumesRequest& request, size_t index) {
        request.add_volumes(targets[index].id.volume());
      },
      [&](proto::GetVolumesResponse& response, int position, size_t index) {
        volumes[index] = std::move(*response.mutable_volumes(position));
        return check_item_status(targets[index], response.statuses(position));
      }));
  co_return volumes;
}

Task<Result<std::vector<proto::SnapshotInfo>>> get_snapshots(Context context,
                                                             const Targets& targets) {
  std::vector<proto::SnapshotInfo> snapshots(targets.size());
  if (context.is_replay()) {
    co_return snapshots;
  }
  CO_RETURN_IF_ERROR(co_await call_in_batches(
      context, targets, methods::kGetSnapshots, {},
      [&](proto::TargetsRequest& request, size_t index) {
        *request.add_targets() = targets[index].id;
      },
      [&](proto::GetSnapshotsResponse& response, int position, size_t index) {
        snapshots[index] = std::move(*response.mutable_snapshots(position));
        return check_item_status(targets[index], response.statuses(position));
      }));
  co_return snapshots;
}

Task<Result<std::vector<proto::SnapshotInfo>>> load_shard_snapshots(Context context, ShardId shard,
                                                                    uint64_t volume) {
  std::vector<proto::SnapshotInfo> snapshots;
  proto::ListSnapshotsRequest request;
  request.set_volume(volume);
  while (true) {
    CO_ASSIGN_OR_RETURN(auto page,
                        co_await call_shard(context, shard, methods::kListSnapshots, request));
    if (page.restarts_volume()) {
      std::erase_if(snapshots, [&](const proto::SnapshotInfo& snapshot) {
        return snapshot.volume() == request.start_after().volume();
      });
    }
    std::ranges::move(*page.mutable_snapshots(), std::back_inserter(snapshots));
    if (!page.is_truncated()) {
      co_return snapshots;
    }
    *request.mutable_start_after() = snapshots.back();
  }
}

Status check_item_status(const Target& target, const proto::ItemStatus& status) {
  const Status result = from_item_status(status);
  if (has_error(result, ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound, "{} '{}' does not exist",
                      target.id.snapshot().empty() ? "volume" : "snapshot", target.name);
  }
  if (!result && !result.error().message.contains(target.name)) {
    return make_error(result.error().code, "'{}': {}", target.name, result.error());
  }
  return result;
}

Status check_detached(std::string_view name, std::string_view gateway) {
  if (!gateway.empty()) {
    return make_error(ErrorCode::kConflict, "'{}' is attached at gateway '{}': detach it first",
                      name, gateway);
  }
  return {};
}

}  // namespace caldera::management
