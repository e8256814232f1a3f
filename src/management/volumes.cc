#include "management/volumes.h"

#include <algorithm>

#include "management/nodes.h"
#include "management/object_ids.h"
#include "management/schedules.h"
#include "management/shard_affinity.h"
#include "management/targets.h"
#include "management/volume_changes.h"
#include "protocol/trash_name.h"

namespace caldera::management {
namespace {

VolumeLimits make_volume_limits(const proto::VolumeLimits& message) {
  return {message.iops(), message.bytes_per_second(), std::max(message.burst_seconds(), 1U)};
}

VolumeInfo make_volume_info(const proto::VolumeInfo& message, ShardId shard) {
  return {.name = message.name(),
          .id = format_volume_id(message.volume()),
          .size_bytes = message.size_bytes(),
          .gateway = message.gateway().empty() ? std::nullopt : std::optional(message.gateway()),
          .holder = message.holder().empty() ? std::nullopt : std::optional(message.holder()),
          .is_shared = message.is_shared(),
          .shard = shard,
          .snapshot_count = message.snapshot_count(),
          .stored_bytes = message.stored_bytes(),
          .limits = make_volume_limits(message.limits()),
          .chain_depth = message.chain_depth(),
          .is_flattening = message.is_flattening(),
          .is_protected = message.is_protected(),
          .usage = make_usage_figures(message.usage()),
          .snapshot_used_bytes = message.snapshot_used_bytes(),
          .clients = make_client_list(message.clients())};
}

Task<Status> check_volumes_absent(Context context, std::span<const std::string> names) {
  CO_ASSIGN_OR_RETURN(const auto locations, co_await find_volumes(context, names));
  for (size_t index = 0; index < names.size(); ++index) {
    if (locations.at(index).volume() != 0) {
      co_return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists", names[index]);
    }
  }
  co_return Status();
}

Task<Result<proto::ChangeVolumesRequest>> make_request_for_gateway(Context context,
                                                                   std::string gateway) {
  CO_ASSIGN_OR_RETURN(std::vector<NodeInfo> nodes, co_await list_nodes(context));
  std::erase_if(nodes, [](const NodeInfo& node) { return node.role != NodeRole::kGateway; });
  const auto position = std::ranges::find(nodes, gateway, &NodeInfo::name);
  if (position == nodes.end()) {
    co_return make_error(ErrorCode::kNotFound, "gateway '{}' does not exist", gateway);
  }
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  proto::ChangeVolumesRequest request;
  request.set_shard(select_gateway_shard(position - nodes.begin(), nodes.size(),
                                         context.cluster.get_shards().size(),
                                         context.cluster.get_runtime().random())
                        .value);
  co_return request;
}

Task<Result<proto::ChangeVolumesRequest>> make_creation_request(Context context,
                                                                ShardSelection selection) {
  if (selection.gateway && selection.neighbor) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--for-gateway and --shard-of exclude each other");
  }
  if (selection.gateway) {
    co_return co_await make_request_for_gateway(context, *selection.gateway);
  }
  proto::ChangeVolumesRequest request;
  if (selection.neighbor) {
    CO_ASSIGN_OR_RETURN(const Targets targets,
                        co_await resolve_volumes(context, {*selection.neighbor}));
    request.set_shard(targets.front().shard.value);
  }
  co_return request;
}

}  // namespace

UsageFigures make_usage_figures(const proto::UsageFigures& message) {
  return {message.exclusive_bytes(), message.shared_bytes(), message.used_bytes(),
          message.is_current()};
}

Task<Status> create_volumes(Context context, std::vector<std::string> names, uint64_t size_bytes) {
  return create_volumes_in_shard(context, std::move(names), size_bytes, {});
}

Task<Status> clone_volume(Context context, SnapshotName source, std::string name) {
  return clone_volumes_in_shard(context, std::move(source), {std::move(name)}, {});
}

Task<Status> create_volumes_in_shard(Context context, std::vector<std::string> names,
                                     uint64_t size_bytes, ShardSelection selection) {
  CO_RETURN_IF_ERROR(validate_volume_names(names));
  CO_RETURN_IF_ERROR(validate_volume_size(size_bytes));
  if (!context.is_repeated()) {
    CO_RETURN_IF_ERROR(co_await check_volumes_absent(context, names));
  }
  CO_ASSIGN_OR_RETURN(auto request, co_await make_creation_request(context, std::move(selection)));
  request.mutable_create()->set_size_bytes(size_bytes);
  co_return co_await change_volumes(context, names, std::move(request));
}

Task<Status> clone_volumes_in_shard(Context context, SnapshotName source,
                                    std::vector<std::string> names, ShardSelection selection) {
  CO_RETURN_IF_ERROR(validate_volume_names(names));
  CO_RETURN_IF_ERROR(validate_snapshot_names({&source, 1}));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  if (!context.is_repeated()) {
    CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, {source}));
    CO_RETURN_IF_ERROR(co_await get_snapshots(context, targets));
    CO_RETURN_IF_ERROR(co_await check_volumes_absent(context, names));
  }
  CO_ASSIGN_OR_RETURN(auto request, co_await make_creation_request(context, std::move(selection)));
  request.mutable_clone()->set_volume(source.volume);
  request.mutable_clone()->set_snapshot(source.snapshot);
  co_return co_await change_volumes(context, names, std::move(request));
}

Task<Status> delete_volumes(Context context, std::vector<std::string> names) {
  CO_RETURN_IF_ERROR(validate_volume_names(names));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  CO_RETURN_IF_ERROR(co_await check_volumes_deletable(context, names));
  proto::ChangeVolumesRequest request;
  request.mutable_remove();
  co_return co_await change_volumes(context, names, std::move(request));
}

Task<Status> resize_volume(Context context, std::string name, uint64_t size_bytes) {
  CO_RETURN_IF_ERROR(validate_volume_size(size_bytes));
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {name}));
  const Target& target = targets.front();
  proto::ResizeVolumesRequest request;
  auto& item = *request.add_items();
  item.set_volume(target.id.volume());
  item.set_size_bytes(size_bytes);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call_shard(context, target.shard, methods::kResizeVolumes, request));
  co_return check_item_status(target, response.statuses(0));
}

Task<Status> set_volume_limits(Context context, std::string name, LimitChange change) {
  CO_RETURN_IF_ERROR(validate_name("volume", name));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  VolumeLimits limits;
  proto::SetVolumeLimitsRequest request;
  if (change.iops || change.bytes_per_second || change.burst_seconds) {
    CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await get_volume_info(context, name));
    limits = {change.iops.value_or(volume.limits.iops),
              change.bytes_per_second.value_or(volume.limits.bytes_per_second),
              change.burst_seconds.value_or(volume.limits.burst_seconds)};
    if (context.cluster.get_format_version() >= kFormatVersion2) {
      request.set_keeps_iops(!change.iops);
      request.set_keeps_bytes_per_second(!change.bytes_per_second);
      request.set_keeps_burst_seconds(!change.burst_seconds);
    }
  }
  if (limits.bytes_per_second != 0 && limits.bytes_per_second < kMinBytesPerSecond) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a bandwidth of {} bytes per second is below the minimum of {}",
                         limits.bytes_per_second, kMinBytesPerSecond);
  }
  if (limits.burst_seconds == 0 || limits.burst_seconds > kMaxBurstSeconds) {
    co_return make_error(ErrorCode::kInvalidArgument, "burst_seconds={} is not in [1, {}]",
                         limits.burst_seconds, kMaxBurstSeconds);
  }
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {name}));
  request.set_volume(targets.front().id.volume());
  request.mutable_limits()->set_iops(limits.iops);
  request.mutable_limits()->set_bytes_per_second(limits.bytes_per_second);
  request.mutable_limits()->set_burst_seconds(limits.burst_seconds);
  CO_RETURN_IF_ERROR(
      co_await call_shard(context, targets.front().shard, methods::kSetVolumeLimits, request));
  co_return Status();
}

Task<Status> rename_volume(Context context, std::string name, std::string new_name) {
  CO_RETURN_IF_ERROR(validate_name("volume", name));
  CO_RETURN_IF_ERROR(validate_name("volume", new_name));
  proto::ChangeVolumesRequest request;
  request.mutable_rename()->set_new_name(new_name);
  co_return co_await change_volumes(context, {&name, 1}, std::move(request));
}

Task<Status> rename_volume_within_schedules(Context context, std::string name,
                                            std::string new_name) {
  CO_RETURN_IF_ERROR(co_await check_rename_keeps_schedules(context, name, new_name));
  co_return co_await rename_volume(context, std::move(name), std::move(new_name));
}

Task<Status> set_volumes_protected(Context context, std::vector<std::string> names,
                                   bool is_protected) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, std::move(names)));
  proto::ProtectVolumesRequest request;
  request.set_is_protected(is_protected);
  co_return co_await apply_to_targets(context, targets, methods::kProtectVolumes, request);
}

Task<Result<std::vector<VolumeInfo>>> list_volumes(Context context) {
  CO_ASSIGN_OR_RETURN(auto volumes, co_await list_volumes_with_trash(context));
  std::erase_if(volumes, [](const VolumeInfo& volume) { return is_trash_name(volume.name); });
  co_return volumes;
}

Task<Result<std::vector<VolumeInfo>>> list_volumes_with_trash(Context context) {
  std::vector<VolumeInfo> volumes;
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(context, [&](ShardId shard) {
    return read_pages(context, shard, methods::kListVolumes, {}, [&, shard](const auto& page) {
      for (const proto::VolumeInfo& volume : page.volumes()) {
        volumes.push_back(make_volume_info(volume, shard));
      }
    });
  }));
  std::ranges::sort(volumes, {}, &VolumeInfo::name);
  co_return volumes;
}

Task<Result<VolumeInfo>> get_volume_info(Context context, std::string name) {
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {name}));
  CO_ASSIGN_OR_RETURN(const auto volumes, co_await get_volumes(context, targets));
  co_return make_volume_info(volumes.front(), targets.front().shard);
}

}  // namespace caldera::management
