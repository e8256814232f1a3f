#include "api/handlers.h"

#include <map>

#include "api/metrics.h"
#include "api/openapi.h"
#include "api/routes.h"
#include "management/activity_json.h"
#include "management/flatten.h"
#include "management/json.h"
#include "management/upgrade.h"

namespace caldera::api::handlers {
namespace {

using management::Context;
using management::SnapshotName;

std::optional<std::string> find_text(const Json& arguments, std::string_view name) {
  return arguments.contains(name) ? std::optional(arguments.at(name).get<std::string>())
                                  : std::nullopt;
}

std::string get_text(const Json& arguments, std::string_view name) { return arguments.at(name); }

template <typename Integer>
Status read_optional_integer(const Json& arguments, std::string_view name, Integer& value) {
  const uint64_t argument = arguments.value(name, uint64_t{value});
  if (!std::in_range<Integer>(argument)) {
    return make_error(ErrorCode::kInvalidArgument, "parameter {:?} is {}, expected at most {}",
                      name, argument, std::numeric_limits<Integer>::max());
  }
  value = argument;
  return {};
}

template <typename Integer>
Status read_optional_integer(const Json& arguments, std::string_view name,
                             std::optional<Integer>& value) {
  return arguments.contains(name) ? read_optional_integer(arguments, name, value.emplace())
                                  : Status();
}

management::ShardSelection get_shard_selection(const Json& arguments) {
  return {find_text(arguments, "shard_of"), find_text(arguments, "for_gateway")};
}

SnapshotName get_snapshot_name(const Json& arguments) {
  return {get_text(arguments, "volume"), get_text(arguments, "snapshot")};
}

management::AttachOptions get_attach_options(const Json& arguments) {
  return {.gateway = find_text(arguments, "gateway"),
          .is_forced = arguments.value("force", false),
          .is_shared = arguments.value("shared", false)};
}

management::NodeSelection get_node_selection(const Json& arguments) {
  const std::optional<std::string> name = find_text(arguments, "node");
  return {.names = name ? std::vector{*name} : std::vector<std::string>(),
          .host = find_text(arguments, "host"),
          .rack = find_text(arguments, "rack")};
}

template <typename T>
Task<Result<Json>> run_without_content(Task<Result<T>> operation) {
  CO_RETURN_IF_ERROR(co_await operation);
  co_return Json();
}

Task<Result<Json>> run_attach(Task<Result<std::vector<management::Attachment>>> operation) {
  CO_ASSIGN_OR_RETURN(const auto attachments, co_await operation);
  co_return management::make_attachment_json(attachments.front());
}

std::string get_page_key(const auto& item) { return item.name; }

std::string get_page_key(const management::SnapshotInfo& snapshot) {
  return management::format_snapshot_name({snapshot.volume, snapshot.name});
}

// The cursor is a key, so concurrent changes make a client skip or repeat no other item.
template <typename Item>
Task<Result<Json>> load_page(Task<Result<std::vector<Item>>> listing,
                             Json (*make_json)(const Item&), const Json& arguments) {
  const uint64_t limit = arguments.value("limit", kDefaultPageSize);
  if (limit == 0 || limit > kMaxPageSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "parameter \"limit\" is {}, expected 1 to {}",
                         limit, kMaxPageSize);
  }
  const std::string after = arguments.value("after", "");
  const std::string search = arguments.value("search", "");
  CO_ASSIGN_OR_RETURN(const std::vector<Item> items, co_await listing);
  std::multimap<std::string, const Item*> matches;
  for (const Item& item : items) {
    if (std::string key = get_page_key(item); key > after && key.contains(search)) {
      matches.emplace(std::move(key), &item);
    }
  }
  Json page = Json::array();
  auto position = matches.begin();
  for (; position != matches.end() && page.size() < limit; ++position) {
    page.push_back(make_json(*position->second));
  }
  co_return Json{{"items", std::move(page)},
                 {"next", position == matches.end() ? Json() : Json(std::prev(position)->first)}};
}

}  // namespace

Task<Result<Json>> get_status(Context context, const Json& /*arguments*/) {
  co_return management::make_status_json(co_await management::get_status(context));
}

Task<Result<Json>> check_cluster(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(
      const management::CheckReport report,
      co_await management::check_cluster(context, {.is_deep = arguments.value("deep", false)}));
  co_return management::make_check_json(report);
}

Task<Result<Json>> get_metrics(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(std::string text,
                      co_await collect_metrics(context, find_text(arguments, "role")));
  co_return Json(std::move(text));
}

Task<Result<Json>> get_activity(Context context, const Json& arguments) {
  management::ActivityOptions options;
  CO_RETURN_IF_ERROR(
      read_optional_integer(arguments, "interval_seconds", options.interval_seconds));
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "rows", options.max_row_count));
  CO_ASSIGN_OR_RETURN(const auto report, co_await management::measure_activity(context, options));
  co_return management::make_activity_json(report);
}

Task<Result<Json>> get_openapi_document(Context /*context*/, const Json& /*arguments*/) {
  co_return make_openapi_document(get_routes());
}

Task<Result<Json>> finalize_upgrade(Context context, const Json& /*arguments*/) {
  return run_without_content(management::finalize_upgrade(context));
}

Task<Result<Json>> list_nodes(Context context, const Json& arguments) {
  return load_page(management::list_nodes(context), management::make_node_json, arguments);
}

Task<Result<Json>> drain_nodes(Context context, const Json& arguments) {
  return run_without_content(management::start_drain(context, get_node_selection(arguments)));
}

Task<Result<Json>> cancel_drain(Context context, const Json& arguments) {
  return run_without_content(management::cancel_drain(context, get_node_selection(arguments)));
}

Task<Result<Json>> list_drains(Context context, const Json& arguments) {
  return load_page(management::list_drains(context), management::make_drain_json, arguments);
}

Task<Result<Json>> remove_nodes(Context context, const Json& arguments) {
  const auto remove =
      arguments.value("force", false) ? management::remove_nodes : management::remove_unused_nodes;
  return run_without_content(remove(context, get_node_selection(arguments)));
}

Task<Result<Json>> assess_stop(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(const management::StopAssessment assessment,
                      co_await management::assess_stop(context, get_node_selection(arguments)));
  co_return management::make_stop_assessment_json(assessment);
}

Task<Result<Json>> start_maintenance(Context context, const Json& arguments) {
  uint32_t seconds = 0;
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "duration_seconds", seconds));
  co_return co_await run_without_content(management::start_maintenance(
      context, get_node_selection(arguments), std::chrono::seconds(seconds)));
}

Task<Result<Json>> end_maintenance(Context context, const Json& arguments) {
  return run_without_content(management::end_maintenance(context, get_node_selection(arguments)));
}

Task<Result<Json>> get_rebalance(Context context, const Json& /*arguments*/) {
  CO_ASSIGN_OR_RETURN(const management::RebalanceStatus status,
                      co_await management::get_rebalance_status(context));
  co_return management::make_rebalance_json(status);
}

Task<Result<Json>> start_rebalance(Context context, const Json& /*arguments*/) {
  return run_without_content(management::set_rebalance_running(context, true));
}

Task<Result<Json>> cancel_rebalance(Context context, const Json& /*arguments*/) {
  return run_without_content(management::set_rebalance_running(context, false));
}

Task<Result<Json>> list_metadata_nodes(Context context, const Json& arguments) {
  return load_page(management::list_metadata_nodes(context), management::make_metadata_node_json,
                   arguments);
}

Task<Result<Json>> list_metadata_groups(Context context, const Json& arguments) {
  return load_page(management::list_metadata_groups(context), management::make_group_json,
                   arguments);
}

Task<Result<Json>> move_metadata_replicas(Context context, const Json& arguments) {
  return run_without_content(management::move_metadata_replicas(
      context, get_text(arguments, "node"), find_text(arguments, "replacement")));
}

Task<Result<Json>> rebalance_metadata(Context context, const Json& arguments) {
  uint32_t replica_count = 0;
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "replica_count", replica_count));
  co_return co_await run_without_content(management::rebalance_metadata(context, replica_count));
}

Task<Result<Json>> add_shards(Context context, const Json& arguments) {
  uint32_t shard_count = 0;
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "shard_count", shard_count));
  co_return co_await run_without_content(management::add_shards(context, shard_count));
}

Task<Result<Json>> list_schedules(Context context, const Json& arguments) {
  return load_page(management::list_schedules(context), management::make_schedule_json, arguments);
}

Task<Result<Json>> set_schedule(Context context, const Json& arguments) {
  management::ScheduleChange schedule{.name = get_text(arguments, "schedule"),
                                      .volume_prefix = find_text(arguments, "volume_prefix")};
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "keep_count", schedule.keep_count));
  CO_RETURN_IF_ERROR(
      read_optional_integer(arguments, "interval_seconds", schedule.interval_seconds));
  CO_RETURN_IF_ERROR(read_optional_integer(arguments, "offset_seconds", schedule.offset_seconds));
  co_return co_await run_without_content(management::set_schedule(context, schedule));
}

Task<Result<Json>> delete_schedule(Context context, const Json& arguments) {
  return run_without_content(management::delete_schedule(context, get_text(arguments, "schedule")));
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
  return load_page(management::list_volumes(context), management::make_volume_json, arguments);
}

Task<Result<Json>> get_volume(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(const management::VolumeInfo volume,
                      co_await management::get_volume_info(context, get_text(arguments, "volume")));
  co_return management::make_volume_json(volume);
}

Task<Result<Json>> create_volume(Context context, const Json& arguments) {
  return run_without_content(management::create_volumes_in_shard(
      context, {get_text(arguments, "name")}, arguments.at("size_bytes"),
      get_shard_selection(arguments)));
}

Task<Result<Json>> delete_volume(Context context, const Json& arguments) {
  return run_without_content(management::delete_volumes(context, {get_text(arguments, "volume")}));
}

Task<Result<Json>> resize_volume(Context context, const Json& arguments) {
  return run_without_content(management::resize_volume(context, get_text(arguments, "volume"),
                                                       arguments.at("size_bytes")));
}

Task<Result<Json>> rename_volume(Context context, const Json& arguments) {
  return run_without_content(management::rename_volume(context, get_text(arguments, "volume"),
                                                       get_text(arguments, "name")));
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
  const auto detach = arguments.value("force", false) ? management::detach_volumes
                                                      : management::detach_unused_volumes;
  return run_without_content(detach(context, {get_text(arguments, "volume")}));
}

Task<Result<Json>> list_snapshots(Context context, const Json& arguments) {
  return load_page(management::list_snapshots(context, find_text(arguments, "volume")),
                   management::make_snapshot_json, arguments);
}

Task<Result<Json>> create_snapshot(Context context, const Json& arguments) {
  const SnapshotName name{get_text(arguments, "volume"), get_text(arguments, "name")};
  return run_without_content(management::create_snapshots(context, {name}));
}

Task<Result<Json>> create_snapshot_of_all_volumes(Context context, const Json& arguments) {
  const std::string name = get_text(arguments, "name");
  const auto operation = arguments.value("resume", false)
                             ? management::resume_snapshot_of_all_volumes
                             : management::create_snapshot_of_all_volumes;
  CO_ASSIGN_OR_RETURN(const uint64_t volume_count, co_await operation(context, name));
  co_return management::make_snapshot_set_json(name, volume_count);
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
  return run_without_content(management::clone_volumes_in_shard(
      context, get_snapshot_name(arguments), {get_text(arguments, "name")},
      get_shard_selection(arguments)));
}

Task<Result<Json>> roll_back_snapshot(Context context, const Json& arguments) {
  return run_without_content(management::roll_back_snapshot(context, get_snapshot_name(arguments)));
}

Task<Result<Json>> attach_snapshot(Context context, const Json& arguments) {
  return run_attach(management::attach_snapshots(context, {get_snapshot_name(arguments)},
                                                 get_attach_options(arguments)));
}

Task<Result<Json>> detach_snapshot(Context context, const Json& arguments) {
  return run_without_content(management::detach_snapshots(context, {get_snapshot_name(arguments)}));
}

}  // namespace caldera::api::handlers
