#include "api/authorization.h"
#include "api/handler_support.h"
#include "api/metrics.h"
#include "api/openapi.h"
#include "api/routes.h"
#include "management/activity_json.h"
#include "management/recovery/quorum_diagnosis.h"
#include "management/recovery/recovery.h"
#include "management/upgrade.h"

namespace caldera::api::handlers {
namespace {

constexpr uint32_t kMaxCheckSeconds = 24 * 3600;

management::NodeSelection get_node_selection(const Json& arguments) {
  auto names = arguments.value("other_nodes", std::vector<std::string>());
  if (const std::optional<std::string> name = find_text(arguments, "node")) {
    names.insert(names.begin(), *name);
  }
  return {.names = std::move(names),
          .host = find_text(arguments, "host"),
          .rack = find_text(arguments, "rack"),
          .permit_holder =
              arguments.value("force", false) ? "" : arguments.value(kTokenNameArgument, "")};
}

}  // namespace

Task<Result<Json>> get_status(Context context, const Json& arguments) {
  management::ClusterStatus status = co_await management::get_status(context);
  if (arguments.contains(kTokenPrefixArgument)) {  // These sentences name volumes and nodes.
    status.problems.clear();
    status.warnings.clear();
  }
  co_return management::make_status_json(status);
}

Task<Result<Json>> list_jobs(Context context, const Json& arguments) {
  return load_page(management::list_jobs(context), management::make_job_json, arguments);
}

Task<Result<Json>> get_job(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(const management::JobInfo job,
                      co_await management::get_job(context, get_text(arguments, "job")));
  co_return management::make_job_json(job);
}

Task<Result<Json>> check_cluster(Context context, const Json& arguments) {
  if (const uint64_t seconds = arguments.value("timeout_seconds", uint64_t{0}); seconds != 0) {
    context.deadline =
        get_time() + std::chrono::seconds(std::min<uint64_t>(seconds, kMaxCheckSeconds));
  }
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
  management::ActivityOptions options{.is_gateways_only = arguments.value("gateways_only", false)};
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

Task<Result<Json>> list_credentials(Context context, const Json& arguments) {
  return load_page(management::list_node_credentials(context), management::make_credential_json,
                   arguments);
}

Task<Result<Json>> revoke_credentials(Context context, const Json& arguments) {
  Revocations revocations{.requires_role = arguments.value("without_role", false)};
  for (const std::string& text : arguments.value("serial_numbers", std::vector<std::string>())) {
    CO_ASSIGN_OR_RETURN(const uint64_t serial_number, management::parse_serial_number(text));
    revocations.serial_numbers.insert(serial_number);
  }
  if (revocations.serial_numbers.empty() != revocations.requires_role) {
    co_return make_error(ErrorCode::kInvalidArgument, "pass either serial_numbers or without_role");
  }
  co_return co_await run_without_content(management::revoke_credentials(
      context, std::move(revocations), arguments.value("force", false)));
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

Task<Result<Json>> wait_until_up(Context context, const Json& arguments) {
  return run_without_content(management::wait_until_up(context, get_node_selection(arguments)));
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

Task<Result<Json>> declare_replicas_lost(Context context, const Json& arguments) {
  return run_without_content(management::declare_replicas_lost(context, arguments.at("addresses")));
}

Task<Result<Json>> force_quorum(Context context, const Json& arguments) {
  CO_ASSIGN_OR_RETURN(const auto plan, co_await management::plan_forced_quorum(context, nullptr));
  const bool is_executed = !plan.groups.empty() && !arguments.at("dry_run").get<bool>();
  if (is_executed) {
    CO_RETURN_IF_ERROR(co_await management::execute_recovery(context, plan));
  }
  co_return management::make_recovery_json(plan, is_executed);
}

Task<Result<Json>> resume_reclamation(Context context, const Json& /*arguments*/) {
  return run_without_content(management::resume_reclamation(context));
}

}  // namespace caldera::api::handlers
