#include "api/authorization.h"
#include "api/handler_support.h"
#include "management/flatten.h"
#include "management/requests.h"

namespace caldera::api::handlers {
namespace {

using management::SnapshotName;

management::CreationOptions get_creation_options(const Json& arguments) {
  return {.neighbor = find_text(arguments, "shard_of"),
          .gateway = find_text(arguments, "for_gateway"),
          .labels = arguments.value("labels", Labels())};
}

// Runs `create`. With kReturnObject, then returns the object `name`, unless another request has
// deleted or renamed it meanwhile.
template <typename Name, typename Info>
Task<Result<Json>> run_creation(Context context, const Json& arguments,
                                std::function<Task<Status>(Context)> create, Name name,
                                Task<Result<Info>> (*load_info)(Context, Name),
                                Json (*make_json)(const Info&)) {
  if (!arguments.value(kReturnObject.name, false)) {
    co_return co_await run_without_content(create(context));
  }
  management::Attempt attempt;
  CO_RETURN_IF_ERROR(co_await management::ensure_attempt(context, attempt));
  CO_RETURN_IF_ERROR(co_await create(context));
  // An attempt does not see the objects that are newer than itself.
  const Result<Info> info =
      co_await load_info({context.cluster, context.deadline}, std::move(name));
  if (has_error(info, ErrorCode::kNotFound)) {
    co_return Json();
  }
  CO_RETURN_IF_ERROR(info);
  const bool is_another_object =
      info->request_index != 0 && info->request_index != context.get_attempt_index();
  co_return is_another_object ? Json() : make_json(*info);
}

Task<Result<Json>> create_clone(Context context, const Json& arguments, SnapshotName source) {
  const std::string name = get_text(arguments, "name");
  management::CreationOptions options = get_creation_options(arguments);
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "size_bytes", options.clone_size_bytes));
  const auto create = [&](Context creation_context) {
    return management::clone_volumes_in_shard(creation_context, source, {name}, options);
  };
  co_return co_await run_creation(context, arguments, create, name, management::get_volume_info,
                                  management::make_volume_json);
}

SnapshotName get_snapshot_name(const Json& arguments) {
  return {get_text(arguments, "volume"), get_text(arguments, "snapshot")};
}

management::AttachOptions get_attach_options(const Json& arguments) {
  return {.gateway = find_text(arguments, "gateway"),
          .is_forced = arguments.value("force", false),
          .is_shared = arguments.value("shared", false),
          .is_read_only = arguments.value("read_only", false),
          .host = arguments.value("host", "")};
}

bool names_client(const Json& arguments) {
  return arguments.contains("client") || arguments.contains("attachment_id");
}

Result<management::ClientReference> get_client(const Json& arguments) {
  if (!arguments.contains("client")) {
    return make_error(ErrorCode::kInvalidArgument,
                      R"(parameter "attachment_id" requires "client")");
  }
  return management::parse_client_reference(ClientId(arguments.at("client").get<uint64_t>()),
                                            find_text(arguments, "attachment_id"));
}

Task<Result<Json>> run_attach(Task<Result<std::vector<management::Attachment>>> operation) {
  CO_ASSIGN_OR_RETURN(const auto attachments, co_await operation);
  co_return management::make_attachment_json(attachments.front());
}

// For a list whose order has a meaning.
template <typename Item>
Task<Result<Json>> load_single_page(Task<Result<std::vector<Item>>> listing,
                                    Json (*make_json)(const Item&)) {
  CO_ASSIGN_OR_RETURN(const std::vector<Item> items, co_await listing);
  Json page = Json::array();
  std::ranges::transform(items, std::back_inserter(page), make_json);
  co_return Json{{"items", std::move(page)}, {"next", Json()}};
}

Task<Result<uint64_t>> take_snapshot_set(Context context, const Json& arguments) {
  const std::string name = get_text(arguments, "name");
  const bool is_resumed = arguments.value("resume", false);
  const bool is_atomic = arguments.value("atomic", false);
  if (arguments.contains("volumes") ? is_resumed : is_atomic) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         R"(parameter "atomic" requires "volumes", and "resume" excludes it)");
  }
  if (!arguments.contains("volumes")) {
    const auto operation = is_resumed ? management::resume_snapshot_of_all_volumes
                                      : management::create_snapshot_of_all_volumes;
    co_return co_await operation(context, name);
  }
  std::vector<SnapshotName> names;
  for (const Json& volume : arguments.at("volumes")) {
    names.push_back({volume, name});
  }
  const auto operation =
      is_atomic ? management::create_atomic_snapshots : management::create_snapshots;
  CO_RETURN_IF_ERROR(co_await operation(context, names));
  co_return names.size();
}

Task<Result<std::vector<management::VolumeInfo>>> list_selected_volumes(Context context,
                                                                        const Json& arguments) {
  const std::optional<std::string> gateway = find_text(arguments, "gateway");
  const std::string prefix = arguments.value(kTokenPrefixArgument, "");
  CO_ASSIGN_OR_RETURN(auto volumes, co_await management::describe_volumes(context));
  std::erase_if(volumes, [&](const management::VolumeInfo& volume) {
    return !volume.name.starts_with(prefix) ||
           (gateway && volume.gateway != gateway && volume.holder != gateway);
  });
  if (const auto label = find_text(arguments, "label")) {
    management::select_by_label(volumes, *label);
  }
  co_return volumes;
}

}  // namespace

Task<Result<Json>> list_schedules(Context context, const Json& arguments) {
  return load_page(management::list_schedules(context), management::make_schedule_json, arguments);
}

Task<Result<Json>> set_schedule(Context context, const Json& arguments) {
  management::ScheduleChange schedule{.name = get_text(arguments, "schedule"),
                                      .volume_prefix = find_text(arguments, "volume_prefix"),
                                      .repository = find_text(arguments, "repository")};
  CO_RETURN_IF_ERROR(
      read_optional_integer(arguments, "backup_keep_count", schedule.backup_keep_count));
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "backup_bytes_per_second",
                                           schedule.backup_bytes_per_second));
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "keep_count", schedule.keep_count));
  CO_RETURN_IF_ERROR(
      read_optional_integer(arguments, "interval_seconds", schedule.interval_seconds));
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "offset_seconds", schedule.offset_seconds));
  co_return co_await run_without_content(management::set_schedule(context, schedule));
}

Task<Result<Json>> delete_schedule(Context context, const Json& arguments) {
  return run_without_content(management::delete_schedule(context, get_text(arguments, "schedule")));
}

Task<Result<Json>> list_backups(Context context, const Json& arguments) {
  return load_page(management::list_volume_backups(context, find_text(arguments, "volume")),
                   management::make_volume_backup_json, arguments);
}

Task<Result<Json>> list_volume_groups(Context context, const Json& arguments) {
  return load_page(management::list_volume_groups(context), management::make_volume_group_json,
                   arguments);
}

Task<Result<Json>> set_volume_group(Context context, const Json& arguments) {
  return run_without_content(management::set_volume_group(
      context, {get_text(arguments, "group"), arguments.at("volumes")}));
}

Task<Result<Json>> delete_volume_group(Context context, const Json& arguments) {
  return run_without_content(
      management::delete_volume_group(context, get_text(arguments, "group")));
}

Task<Result<Json>> list_volumes(Context context, const Json& arguments) {
  return load_page(list_selected_volumes(context, arguments), management::make_volume_json,
                   arguments);
}

Task<Result<Json>> get_volume(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(const management::VolumeInfo volume,
                      co_await management::describe_volume(context, get_text(arguments, "volume")));
  co_return management::make_volume_json(volume);
}

Task<Result<Json>> create_volume(Context context, const Json& arguments) {
  const std::string name = get_text(arguments, "name");
  const auto create = [name, &arguments](Context creation_context) {
    return management::create_volumes_in_shard(creation_context, {name}, arguments.at("size_bytes"),
                                               get_creation_options(arguments));
  };
  return run_creation(context, arguments, create, name, management::get_volume_info,
                      management::make_volume_json);
}

Task<Result<Json>> clone_volume(Context context, const Json& arguments) {
  return create_clone(context, arguments, {.volume = get_text(arguments, "volume")});
}

Task<Result<Json>> set_volume_labels(Context context, const Json& arguments) {
  return run_without_content(management::set_volume_labels(
      context, get_text(arguments, "volume"), arguments.value("labels", Labels()),
      arguments.value("remove", std::vector<std::string>())));
}

Task<Result<Json>> delete_volume(Context context, const Json& arguments) {
  return run_without_content(management::delete_volumes(context, {get_text(arguments, "volume")}));
}

Task<Result<Json>> resize_volume(Context context, const Json& arguments) {
  return run_without_content(management::resize_volume(context, get_text(arguments, "volume"),
                                                       arguments.at("size_bytes")));
}

Task<Result<Json>> rename_volume(Context context, const Json& arguments) {
  const auto rename = arguments.value("leave_schedules", false)
                          ? management::rename_volume
                          : management::rename_volume_within_schedules;
  return run_without_content(
      rename(context, get_text(arguments, "volume"), get_text(arguments, "name")));
}

Task<Result<Json>> flatten_volume(Context context, const Json& arguments) {
  return run_without_content(
      management::start_flattening(context, {get_text(arguments, "volume")}));
}

Task<Result<Json>> move_volume(Context context, const Json& arguments) {
  return run_without_content(management::move_volumes(context, {get_text(arguments, "volume")},
                                                      get_text(arguments, "gateway")));
}

Task<Result<Json>> set_volume_limits(Context context, const Json& arguments) {
  management::LimitChange limits;
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "iops", limits.iops));
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "bytes_per_second", limits.bytes_per_second));
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "burst_seconds", limits.burst_seconds));
  co_return co_await run_without_content(
      management::set_volume_limits(context, get_text(arguments, "volume"), limits));
}

Task<Result<Json>> attach_volume(Context context, const Json& arguments) {
  return run_attach(management::attach_volumes(context, {get_text(arguments, "volume")},
                                               get_attach_options(arguments)));
}

Task<Result<Json>> detach_volume(Context context, const Json& arguments) {
  const std::string name = get_text(arguments, "volume");
  const bool is_forced = arguments.value("force", false);
  if (names_client(arguments)) {
    CO_ASSIGN_OR_RETURN(const auto client, get_client(arguments));
    co_return co_await run_without_content(
        management::revoke_volume_client(context, name, client, is_forced));
  }
  const auto detach = is_forced ? management::detach_volumes : management::detach_unused_volumes;
  co_return co_await run_without_content(detach(context, {name}));
}

Task<Result<Json>> hand_over_volume(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(const auto client, get_client(arguments));
  co_return co_await run_without_content(
      management::hand_over_volume(context, get_text(arguments, "volume"), client));
}

Task<Result<Json>> list_snapshots(Context context, const Json& arguments) {
  return load_page(management::list_snapshots(context, find_text(arguments, "volume")),
                   management::make_snapshot_json, arguments);
}

Task<Result<Json>> create_snapshot(Context context, const Json& arguments) {
  const SnapshotName name{get_text(arguments, "volume"), get_text(arguments, "name")};
  const auto create = [name](Context creation_context) {
    return management::create_snapshots(creation_context, {name});
  };
  return run_creation(context, arguments, create, name, management::get_snapshot_info,
                      management::make_snapshot_json);
}

Task<Result<Json>> get_snapshot(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(
      const management::SnapshotInfo snapshot,
      co_await management::get_snapshot_info(context, get_snapshot_name(arguments)));
  co_return management::make_snapshot_json(snapshot);
}

Task<Result<Json>> create_snapshot_set(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(const uint64_t volume_count, co_await take_snapshot_set(context, arguments));
  co_return management::make_snapshot_set_json(get_text(arguments, "name"), volume_count);
}

Task<Result<Json>> delete_snapshot_of_all_volumes(Context context, const Json& arguments) {
  const std::string name = get_text(arguments, "snapshot");
  CO_ASSIGN_OR_RETURN(const uint64_t volume_count,
                      co_await management::delete_snapshot_of_all_volumes(context, name));
  co_return management::make_snapshot_set_json(name, volume_count);
}

Task<Result<Json>> delete_snapshot(Context context, const Json& arguments) {
  return run_without_content(management::delete_snapshots(context, {get_snapshot_name(arguments)}));
}

Task<Result<Json>> clone_snapshot(Context context, const Json& arguments) {
  const SnapshotName source = get_snapshot_name(arguments);
  CO_RETURN_IF_ERROR(management::validate_name("snapshot", source.snapshot));
  co_return co_await create_clone(context, arguments, source);
}

Task<Result<Json>> roll_back_snapshot(Context context, const Json& arguments) {
  return run_without_content(management::roll_back_snapshot(context, get_snapshot_name(arguments)));
}

Task<Result<Json>> attach_snapshot(Context context, const Json& arguments) {
  return run_attach(management::attach_snapshots(context, {get_snapshot_name(arguments)},
                                                 get_attach_options(arguments)));
}

Task<Result<Json>> detach_snapshot(Context context, const Json& arguments) {
  if (names_client(arguments)) {
    CO_ASSIGN_OR_RETURN(const auto client, get_client(arguments));
    co_return co_await run_without_content(
        management::revoke_snapshot_client(context, get_snapshot_name(arguments), client));
  }
  co_return co_await run_without_content(
      management::detach_snapshots(context, {get_snapshot_name(arguments)}));
}

Task<Result<Json>> list_changed_ranges(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(const auto base,
                      management::parse_snapshot_name(get_text(arguments, "base")));
  co_return co_await load_single_page(
      management::list_changed_ranges(context, base, get_snapshot_name(arguments)),
      management::make_changed_range_json);
}

Task<Result<Json>> list_volume_usage(Context context, const Json& arguments) {
  return load_single_page(management::list_usage(context, get_text(arguments, "volume")),
                          management::make_usage_json);
}

Task<Result<Json>> list_cluster_usage(Context context, const Json& arguments) {
  return load_page(management::list_cluster_usage(context, make_page_filter(arguments)),
                   management::make_usage_json, arguments);
}

Task<Result<Json>> get_usage_total(Context context, const Json& /*arguments*/) {
  CO_ASSIGN_OR_RETURN(const auto rows, co_await management::list_cluster_usage(context));
  co_return management::make_usage_total_json(management::sum_usage(rows));
}

Task<Result<Json>> protect_volume(Context context, const Json& arguments) {
  return run_without_content(
      management::set_volumes_protected(context, {get_text(arguments, "volume")}, true));
}

Task<Result<Json>> unprotect_volume(Context context, const Json& arguments) {
  return run_without_content(
      management::set_volumes_protected(context, {get_text(arguments, "volume")}, false));
}

Task<Result<Json>> move_to_trash(Context context, const Json& arguments) {
  uint32_t keep_seconds = management::kDefaultTrashSeconds;
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "keep_seconds", keep_seconds));
  co_return co_await run_without_content(
      management::move_to_trash(context, {get_text(arguments, "volume")}, keep_seconds));
}

Task<Result<Json>> list_trash(Context context, const Json& arguments) {
  return load_page(management::list_trash(context), management::make_trash_entry_json, arguments);
}

Task<Result<Json>> restore_from_trash(Context context, const Json& arguments) {
  const auto restore = arguments.value("leave_schedules", false)
                           ? management::restore_from_trash
                           : management::restore_within_schedules;
  return run_without_content(
      restore(context, get_text(arguments, "entry"), find_text(arguments, "name")));
}

Task<Result<Json>> delete_from_trash(Context context, const Json& arguments) {
  return run_without_content(
      management::delete_from_trash(context, {get_text(arguments, "entry")}));
}

}  // namespace caldera::api::handlers
