#include "management/volumes.h"

#include <algorithm>

#include "management/nodes.h"
#include "management/object_ids.h"
#include "management/schedules.h"
#include "management/shard_affinity.h"
#include "management/shard_moves.h"
#include "management/targets.h"
#include "management/volume_changes.h"
#include "protocol/trash_name.h"

namespace caldera::management {
namespace {

VolumeLimits make_volume_limits(const proto::VolumeLimits& message) {
  return {message.iops(), message.bytes_per_second(), std::max(message.burst_seconds(), 1U)};
}

std::optional<CloneSource> make_clone_source(const proto::VolumeAttributes& attributes) {
  if (!attributes.has_source()) {
    return std::nullopt;
  }
  const proto::VolumeAttributes::Source& source = attributes.source();
  return CloneSource{format_volume_id(source.volume()), source.volume_name(),
                     source.snapshot().empty() ? std::nullopt : std::optional(source.snapshot())};
}

VolumeInfo make_volume_info(const proto::VolumeInfo& message, ShardId shard) {
  const proto::VolumeAttributes& attributes = message.attributes();
  const std::chrono::milliseconds creation_time(attributes.created_at_ms());
  return {
      .name = message.name(),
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
      .has_earlier_maps = message.has_earlier_maps(),
      .clients = make_client_list(message.clients()),
      .attachment = AttachmentId(message.attachment()),
      .unflattened_bytes = message.unflattened_bytes(),
      .labels = decode_labels(attributes.labels()),
      .created_at = creation_time == 0ms ? std::nullopt : std::optional(WallTime(creation_time)),
      .request_index = attributes.request_index(),
      .parent = make_clone_source(attributes)};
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

Task<Result<proto::ChangeVolumesRequest>> make_request_for_shard(Context context,
                                                                 const CreationOptions& options) {
  if (options.gateway && options.neighbor) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--for-gateway and --shard-of exclude each other");
  }
  if (options.gateway) {
    co_return co_await make_request_for_gateway(context, *options.gateway);
  }
  proto::ChangeVolumesRequest request;
  if (options.neighbor) {
    CO_ASSIGN_OR_RETURN(const Targets targets,
                        co_await resolve_volumes(context, {*options.neighbor}));
    request.set_shard(targets.front().shard.value);
    request.set_is_pinned(context.cluster.get_format_version() >= kFormatVersion4);
  }
  co_return request;
}

Task<Result<proto::ChangeVolumesRequest>> make_creation_request(Context context,
                                                                CreationOptions options) {
  CO_RETURN_IF_ERROR(validate_labels(options.labels));
  CO_ASSIGN_OR_RETURN(auto request, co_await make_request_for_shard(context, options));
  if (!options.labels.empty()) {
    CO_RETURN_IF_ERROR(co_await require_active_format(context, kFormatVersion4, "a label"));
    *request.mutable_attributes()->mutable_labels() = encode_labels(options.labels);
  }
  co_return request;
}

Task<Status> check_source_exists(Context context, SnapshotName source) {
  if (source.snapshot.empty()) {
    CO_RETURN_IF_ERROR(co_await resolve_volumes(context, {source.volume}));
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, {source}));
  CO_RETURN_IF_ERROR(co_await get_snapshots(context, targets));
  co_return Status();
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
                                     uint64_t size_bytes, CreationOptions options) {
  CO_RETURN_IF_ERROR(validate_volume_names(names));
  CO_RETURN_IF_ERROR(validate_volume_size(size_bytes));
  if (!context.is_repeated()) {
    CO_RETURN_IF_ERROR(co_await check_volumes_absent(context, names));
  }
  CO_ASSIGN_OR_RETURN(auto request, co_await make_creation_request(context, std::move(options)));
  request.mutable_create()->set_size_bytes(size_bytes);
  co_return co_await change_volumes(context, names, std::move(request));
}

Task<Status> clone_volumes_in_shard(Context context, SnapshotName source,
                                    std::vector<std::string> names, CreationOptions options) {
  CO_RETURN_IF_ERROR(validate_volume_names(names));
  CO_RETURN_IF_ERROR(source.snapshot.empty() ? validate_name("volume", source.volume)
                                             : validate_snapshot_names({&source, 1}));
  // Each operation takes the contents of its own instant.
  if (source.snapshot.empty() && names.size() > kMaxBatchSize) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "{} clones of a volume's current contents exceed the limit of {}: clone a "
                         "snapshot instead",
                         names.size(), kMaxBatchSize);
  }
  const std::optional<uint64_t> size_bytes = options.clone_size_bytes;
  CO_RETURN_IF_ERROR(size_bytes ? validate_volume_size(*size_bytes) : Status());
  if (source.snapshot.empty() || size_bytes) {
    CO_RETURN_IF_ERROR(co_await require_active_format(
        context, kFormatVersion4, size_bytes ? "a clone with a size" : "a clone of a volume"));
  }
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  if (!context.is_repeated()) {
    CO_RETURN_IF_ERROR(co_await check_source_exists(context, source));
    CO_RETURN_IF_ERROR(co_await check_volumes_absent(context, names));
  }
  CO_ASSIGN_OR_RETURN(auto request, co_await make_creation_request(context, std::move(options)));
  request.mutable_clone()->set_volume(source.volume);
  request.mutable_clone()->set_snapshot(source.snapshot);
  request.mutable_clone()->set_size_bytes(size_bytes.value_or(0));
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
                      co_await change_target(context, target, methods::kResizeVolumes, request));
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
      co_await change_target(context, targets.front(), methods::kSetVolumeLimits, request));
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

Task<Status> set_volume_labels(Context context, std::string name, Labels labels,
                               std::vector<std::string> removed_keys) {
  CO_RETURN_IF_ERROR(validate_labels(labels));
  proto::SetLabelsRequest request;
  *request.mutable_labels() = encode_labels(labels);
  for (const std::string& key : removed_keys) {
    CO_RETURN_IF_ERROR(validate_labels({{key, ""}}));
    request.add_removed_keys(key);
  }
  CO_RETURN_IF_ERROR(co_await require_active_format(context, kFormatVersion4, "a label"));
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {std::move(name)}));
  co_return co_await apply_to_targets(context, targets, methods::kSetLabels, request);
}

void select_by_label(std::vector<VolumeInfo>& volumes, const std::string& selector) {
  const size_t separator = selector.find('=');
  const std::string key = selector.substr(0, separator);
  std::erase_if(volumes, [&](const VolumeInfo& volume) {
    const auto label = volume.labels.find(key);
    return label == volume.labels.end() ||
           (separator != std::string::npos && label->second != selector.substr(separator + 1));
  });
}

Task<Result<std::vector<VolumeInfo>>> list_volumes(Context context) {
  CO_ASSIGN_OR_RETURN(auto volumes, co_await list_volumes_with_trash(context));
  std::erase_if(volumes, [](const VolumeInfo& volume) { return is_trash_name(volume.name); });
  co_return volumes;
}

Task<Result<std::vector<VolumeInfo>>> list_volumes_with_trash(Context context) {
  std::vector<VolumeInfo> volumes;
  const auto read_shard = [&](ShardId shard) {
    return read_pages(context, shard, methods::kListVolumes, {}, [&, shard](const auto& page) {
      for (const proto::VolumeInfo& volume : page.volumes()) {
        volumes.push_back(make_volume_info(volume, shard));
      }
    });
  };
  CO_RETURN_IF_ERROR(co_await read_between_moves(context, [&] {
    volumes.clear();
    return run_for_each_shard(context, read_shard);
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
