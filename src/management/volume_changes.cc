#include "management/volume_changes.h"

#include "base/hash_map.h"
#include "management/targets.h"
#include "protocol/cluster_management_methods.h"

namespace caldera::management {
namespace {

// Checks the snapshots of `volumes`, which belong to `shard`.
Task<Status> check_snapshots_detached(Context context, ShardId shard, HashSet<uint64_t> volumes) {
  const uint64_t only_volume = volumes.size() == 1 ? *volumes.begin() : 0;
  CO_ASSIGN_OR_RETURN(const auto snapshots,
                      co_await load_shard_snapshots(context, shard, only_volume));
  for (const proto::SnapshotInfo& snapshot : snapshots) {
    if (volumes.contains(snapshot.volume())) {
      CO_RETURN_IF_ERROR(check_detached(
          format_snapshot_name({snapshot.volume_name(), snapshot.name()}), snapshot.gateway()));
    }
  }
  co_return Status();
}

}  // namespace

Task<Status> change_volumes(Context context, std::span<const std::string> names,
                            proto::ChangeVolumesRequest prototype) {
  const bool is_indivisible = prototype.has_clone() && prototype.clone().snapshot().empty();
  for (const auto batch :
       split_into_batches(names, is_indivisible ? names.size() : kMaxVolumeBatchSize)) {
    proto::ChangeVolumesRequest request = prototype;
    request.mutable_names()->Add(batch.begin(), batch.end());
    CO_RETURN_IF_ERROR(
        co_await call_cluster_group(context, methods::kChangeVolumes, std::move(request)));
  }
  co_return Status();
}

Task<Status> check_volumes_deletable(Context context, std::vector<std::string> names) {
  if (context.is_repeated()) {
    co_return validate_volume_names(names);
  }
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  CO_ASSIGN_OR_RETURN(const auto volumes, co_await get_volumes(context, targets));
  std::map<ShardId, HashSet<uint64_t>> volumes_with_snapshots;
  for (size_t index = 0; index < targets.size(); ++index) {
    CO_RETURN_IF_ERROR(check_unprotected(targets[index].name, volumes[index].is_protected()));
    CO_RETURN_IF_ERROR(check_detached(targets[index].name, volumes[index].gateway()));
    if (volumes[index].snapshot_count() != 0) {
      volumes_with_snapshots[targets[index].shard].insert(volumes[index].volume());
    }
  }
  std::vector<Task<Status>> tasks;
  tasks.reserve(volumes_with_snapshots.size());
  for (auto& [shard, shard_volumes] : volumes_with_snapshots) {
    tasks.push_back(check_snapshots_detached(context, shard, std::move(shard_volumes)));
  }
  co_return co_await run_all(std::move(tasks));
}

}  // namespace caldera::management
