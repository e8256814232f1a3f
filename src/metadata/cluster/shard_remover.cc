#include "metadata/cluster/shard_remover.h"

#include <algorithm>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/log.h"
#include "metadata/shard/move_methods.h"
#include "metadata/shard/move_space.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/volume_methods.h"
#include "protocol/volume_move.h"
#include "runtime/retry.h"

namespace caldera {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kCallTimeout = 10s;

// Volumes that shared a shard tend to share a gateway, so they stay together as new volumes do.
ShardId select_destination(const ClusterContext& context, ShardId previous) {
  const VolumeDirectory& directory = context.get_state().directory;
  const std::vector<ShardId> shards = list_active_shards(context.get_state());
  const ShardId emptiest =
      std::ranges::min(shards, {}, [&](ShardId shard) { return directory.count_volumes(shard); });
  return std::ranges::count(shards, previous) != 0 &&
                 directory.count_volumes(previous) <
                     directory.count_volumes(emptiest) + context.options.max_shard_imbalance
             ? previous
             : emptiest;
}

// Halves a batch that is too large for the free space, and stops at the first error.
Task<Status> move_fitting_volumes(const ClusterContext& context, std::span<const std::string> names,
                                  ShardId destination) {
  const Status status = co_await request_move(context, names, destination);
  if (!has_error(status, ErrorCode::kNoSpace) || names.size() == 1) {
    co_return status;
  }
  const size_t half = names.size() / 2;
  CO_RETURN_IF_ERROR(co_await move_fitting_volumes(context, names.first(half), destination));
  co_return co_await move_fitting_volumes(context, names.subspan(half), destination);
}

// Ends early if the volumes that have moved must be flattened first.
Task<> move_all_volumes(const ClusterContext& context, ShardId shard) {
  std::vector<std::string> names;
  for (const auto& [name, location] : context.get_state().directory.get_volumes()) {
    if (location.shard == shard) {
      names.push_back(name);
    }
  }
  ShardId destination;
  for (std::span rest(names);
       !rest.empty() && context.get_state().directory.get_removed_shards().contains(shard);) {
    std::vector<std::string> batch;
    for (; !rest.empty() && batch.size() < kMaxMovedVolumeCount; rest = rest.subspan(1)) {
      if (context.get_state().directory.find_volume(rest.front(), 0).shard == shard) {
        batch.push_back(rest.front());
      }
    }
    destination = select_destination(context, destination);
    if (batch.empty()) {
      continue;
    }
    if (const Status status = co_await move_fitting_volumes(context, batch, destination); !status) {
      log_warning("volumes of a removed shard not moved",
                  {{"shard", shard}, {"error", status.error()}});
      if (status.error().code == ErrorCode::kNoSpace) {
        co_return;
      }
    }
  }
}

// Returns whether `shard` has no map left.
Task<Result<bool>> copy_inherited_data(const ClusterContext& context, ShardId shard) {
  const RetryOptions retry{.deadline = get_time() + kCallTimeout};
  proto::GetShardStatisticsRequest query;
  query.set_skips_maps(true);
  CO_ASSIGN_OR_RETURN(
      const auto statistics,
      co_await context.cluster.call_shard(shard, methods::kGetShardStatistics, query, retry));
  if (statistics.map_count() == 0) {
    co_return true;
  }
  proto::GetMoveSpaceRequest space_query;
  for (const ShardId removed : context.get_state().directory.get_removed_shards()) {
    space_query.add_removed_shards(removed.value);
  }
  const auto space = co_await ClusterMoveSpace::load(context.cluster, std::move(space_query));
  if (const Status status = space.check_removal_copies(); !status) {
    log_warning("no further copy of a removed shard starts",
                {{"shard", shard}, {"error", status.error()}});
    co_return false;
  }
  if (!context.get_state().directory.get_removed_shards().contains(shard)) {
    co_return false;
  }
  proto::shard_log::FlattenChildrenRequest request;
  request.set_parent_shard(shard.value);
  std::vector<Task<Result<proto::Empty>>> calls;
  for (const ShardId other : list_active_shards(context.get_state())) {
    calls.push_back(context.cluster.call_shard(other, methods::kFlattenChildren, request, retry));
  }
  for (const Result<proto::Empty>& response : co_await wait_for_all(std::move(calls))) {
    CO_RETURN_IF_ERROR(response);
  }
  co_return false;
}

}  // namespace

std::vector<ShardId> list_active_shards(const ClusterState& state) {
  std::vector<ShardId> shards;
  for (ShardId shard(1); shard.value <= state.shards.size(); shard = shard + 1) {
    if (!state.directory.get_removed_shards().contains(shard)) {
      shards.push_back(shard);
    }
  }
  return shards;
}

Task<Status> request_move(const ClusterContext& context, std::span<const std::string> names,
                          ShardId destination) {
  proto::ChangeVolumesRequest request;
  request.set_request_id(fmt::format("move {}", context.cluster.get_runtime().random()));
  request.mutable_move()->set_is_automatic(context.get_state().format_version >= kFormatVersion5);
  request.set_shard(destination.value);
  request.mutable_names()->Add(names.begin(), names.end());
  const Instant deadline = get_time() + kCallTimeout;
  CO_RETURN_IF_ERROR(co_await retry_while_busy(deadline, [&] {
    return context.cluster.get_cluster_group().call(methods::kChangeVolumes, request,
                                                    {.deadline = deadline});
  }));
  log_info("volumes moved", {{"names", fmt::join(names, ",")}, {"shard", destination}});
  co_return Status();
}

Task<> empty_removed_shards(ClusterContext context) {
  std::set<ShardId> empty_shards;
  while (true) {
    co_await sleep_for(kPollInterval);
    const std::set<ShardId> shards = context.get_state().directory.get_removed_shards();
    // Recovered metadata may have a removal that had been reverted, and need the maps of any shard.
    if (context.get_state().history.is_reclamation_suspended()) {
      empty_shards.clear();
      continue;
    }
    std::erase_if(empty_shards, [&](ShardId shard) { return !shards.contains(shard); });
    for (const ShardId shard : shards) {
      if (context.get_state().directory.count_volumes(shard) != 0) {
        empty_shards.erase(shard);
        co_await move_all_volumes(context, shard);
      }
      if (!empty_shards.contains(shard) &&
          (co_await copy_inherited_data(context, shard)).value_or(false) &&
          context.get_state().directory.count_volumes(shard) == 0) {
        empty_shards.insert(shard);
      }
    }
  }
}

}  // namespace caldera
