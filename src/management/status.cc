#include "management/status.h"

#include <algorithm>
#include <set>

#include "management/health.h"
#include "management/membership.h"
#include "management/requests.h"

namespace caldera::management {
namespace {

constexpr Duration kReadinessPollInterval = 50ms;

Context limit_deadline(Context context) {
  return {context.cluster, std::min(context.deadline, get_time() + kStatusTimeout)};
}

Task<Status> load_shard_reports(Context context, ShardId shard, ClusterReports& reports) {
  proto::GetShardStatisticsRequest request;
  for (const proto::Membership::StorageNode& node : reports.membership.storage_nodes()) {
    if (!node.info().is_up()) {
      request.add_down_nodes(node.info().id());
    }
  }
  auto statistics =
      co_await call_shard(context, shard, methods::kGetShardStatistics, std::move(request));
  auto group = co_await load_group_health(context, shard);
  if (statistics && group) {
    reports.shards.push_back(*std::move(statistics));
    reports.groups.push_back(*std::move(group));
  } else {
    reports.unavailable_shards.push_back(shard);
  }
  co_return Status();
}

// Fails if the cluster group does not answer.
Task<Result<ClusterReports>> load_reports(Context context) {
  ClusterReports reports;
  CO_ASSIGN_OR_RETURN(reports.membership,
                      co_await load_membership(context, limit_deadline(context).deadline));
  const Context limited = limit_deadline(context);
  CO_ASSIGN_OR_RETURN(reports.groups.emplace_back(),
                      co_await load_group_health(limited, ShardId()));
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(
      limited, [&](ShardId shard) { return load_shard_reports(limited, shard, reports); }));
  std::ranges::sort(reports.unavailable_shards);
  co_return reports;
}

Status check_ready(const ClusterStatus& status, std::span<const std::string> node_names) {
  if (!status.is_metadata_available) {
    return make_error(ErrorCode::kUnavailable, "the cluster is not ready. {}",
                      fmt::join(status.problems, " "));
  }
  std::set<std::string_view> missing_names(node_names.begin(), node_names.end());
  for (const NodeInfo& node : status.nodes) {
    if (node.is_up) {
      missing_names.erase(node.name);
    }
  }
  if (!missing_names.empty()) {
    return make_error(ErrorCode::kUnavailable, "these nodes are not up: {}",
                      fmt::join(missing_names, ", "));
  }
  return {};
}

}  // namespace

std::string_view format_health(Health health) {
  constexpr std::array kNames{"ok", "degraded", "unavailable"};
  return kNames.at(std::to_underlying(health));
}

Task<ClusterStatus> get_status(Context context) {
  const Result<ClusterReports> reports = co_await load_reports(context);
  if (!reports) {
    co_return ClusterStatus{
        .problems = {fmt::format("The metadata service has no quorum, or cannot be reached ({}). "
                                 "Start the metadata nodes that are down.",
                                 reports.error())}};
  }
  co_return assess_health(*reports);
}

Task<Status> wait_until_ready(Context context, std::vector<std::string> node_names) {
  while (true) {
    const Status readiness = check_ready(co_await get_status(context), node_names);
    // An attempt that the deadline truncates would report the metadata service as unavailable.
    if (readiness || get_time() + kReadinessPollInterval + kStatusTimeout >= context.deadline) {
      co_return readiness;
    }
    co_await sleep_for(kReadinessPollInterval);
  }
}

}  // namespace caldera::management
