#include "management/status.h"

#include <algorithm>
#include <set>

#include "management/health.h"
#include "management/link_health.h"
#include "management/membership.h"
#include "management/missing_parents.h"
#include "management/queries.h"
#include "management/recovery/history_status.h"
#include "management/recovery/quorum_diagnosis.h"
#include "management/requests.h"
#include "management/witness_links.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/group_layout.h"
#include "protocol/snapshot_set_methods.h"

namespace caldera::management {
namespace {

constexpr Duration kReadinessPollInterval = 50ms;

// An attempt that the deadline truncates would report the metadata service as unavailable.
constexpr Duration kMinReadinessAttemptDuration = 3s;

// The nodes of a larger cluster may need longer to find a new leader than confirm_membership()
// waits.
constexpr int kMaxPromptNodeCount = 100;

// Marks the storage nodes as up that were so under the previous leader, and that a new leader has
// neither heard from nor timed out. Returns them.
std::set<NodeId> presume_unheard_nodes_up(proto::Membership& membership) {
  std::set<NodeId> nodes;
  if (membership.storage_nodes_size() + membership.services_size() <= kMaxPromptNodeCount) {
    return nodes;
  }
  for (proto::Membership::StorageNode& node : *membership.mutable_storage_nodes()) {
    if (node.is_reconciling() && node.heartbeat_count() == 0) {
      node.set_is_reconciling(false);
      node.mutable_info()->set_is_up(true);
      nodes.emplace(node.info().id());
    }
  }
  return nodes;
}

// Such nodes are no evidence of an outage, but no count or wait may rely on them.
void report_unheard_nodes(const std::set<NodeId>& nodes, ClusterStatus& status) {
  if (nodes.empty()) {
    return;
  }
  for (NodeInfo& node : status.nodes) {
    if (node.role == NodeRole::kStorage && nodes.contains(node.id)) {
      node.is_up = false;
      node.is_reconciling = true;
    }
  }
  status.tolerated_data_failure_count = status.tolerated_write_failure_count = 0;
  status.warnings.push_back(fmt::format(
      "{} storage nodes have not reached the new metadata leader yet, and are listed as down.",
      nodes.size()));
}

Task<Status> load_group_reports(Context context, const proto::GroupLayout& layout,
                                ClusterReports& reports) {
  CO_ASSIGN_OR_RETURN(const auto replicas, parse_addresses(layout.replica_addresses()));
  proto::GetGroupHealthRequest health_request;
  health_request.set_shard(layout.id());
  CO_ASSIGN_OR_RETURN(proto::GroupHealth health,
                      co_await query_group(context, ShardId(layout.id()), replicas,
                                           methods::kGetGroupHealth, health_request));
  if (layout.id() != 0) {
    proto::GetShardStatisticsRequest request = make_statistics_request(reports.membership);
    request.set_shard(layout.id());
    request.set_lists_parents(true);
    CO_ASSIGN_OR_RETURN(proto::ShardStatistics statistics,
                        co_await query_group(context, ShardId(layout.id()), replicas,
                                             methods::kGetShardStatistics, request));
    reports.shards.push_back(std::move(statistics));
  }
  CO_ASSIGN_OR_RETURN(auto history, co_await load_history_status(context, layout));
  reports.histories.push_back(std::move(history));
  reports.groups.push_back(std::move(health));
  co_return Status();
}

// Fails if the cluster group does not answer.
Task<Result<ClusterReports>> load_reports(Context context, std::set<NodeId>& unheard_nodes) {
  proto::GetMembershipRequest request;
  request.set_allows_unconfirmed_history(true);
  CO_ASSIGN_OR_RETURN(
      proto::Membership membership,
      co_await query_group(context, ShardId(), context.cluster.get_cluster_group().get_replicas(),
                           methods::kGetMembership, request));
  ClusterReports reports;
  reports.membership = co_await confirm_membership(context, std::move(membership), request);
  unheard_nodes = presume_unheard_nodes_up(reports.membership);
  const auto& layouts = reports.membership.groups();
  std::vector<Task<Status>> tasks;
  for (const proto::GroupLayout& layout : layouts) {
    tasks.push_back(load_group_reports(context, layout, reports));
  }
  const std::vector<Status> results = co_await wait_for_all(std::move(tasks));
  CO_RETURN_IF_ERROR(results.at(0));  // The cluster group precedes the shards.
  for (int index = 1; index < layouts.size(); ++index) {
    if (!results[index]) {
      reports.unavailable_shards.emplace_back(layouts[index].id());
    }
  }
  reports.cut_replicas = co_await find_cut_replicas(context, reports);
  co_return reports;
}

// Uses the second half of the query timeout, so it costs nothing while the leaders answer.
Task<std::vector<std::string>> diagnose_after_delay(Context context) {
  context.query_timeout = std::min(context.query_timeout, context.deadline - get_time()) / 2;
  co_await sleep_for(context.query_timeout);
  co_return co_await diagnose_metadata_groups(context);
}

Task<> assess_schedules(Context context, ClusterStatus& status) {
  const bool has_expired = get_time() >= context.deadline;  // As after waiting for a shard.
  const auto list =
      co_await query_group(context, ShardId(), context.cluster.get_cluster_group().get_replicas(),
                           methods::kListSchedules, {});
  for (const proto::SnapshotSchedule& schedule :
       (list ? *list : proto::ScheduleList::default_instance()).schedules()) {
    if (schedule.last_run().skipped_count() != 0) {
      status.warnings.push_back(
          fmt::format("The last run of schedule '{}' took no snapshot of {} volumes, usually "
                      "because its name was in use or a shard was unavailable. "
                      "Take them with 'caldera snapshot create'.",
                      schedule.settings().name(), schedule.last_run().skipped_count()));
    }
  }
  const auto warn_of_unknown_backups = [&](const auto& cause) {
    status.warnings.push_back(fmt::format(
        "The state of the backups is unknown ({}). Run 'caldera backup status'.", cause));
  };
  const auto has_backup = [](const auto& schedule) { return schedule.settings().has_backup(); };
  if (!list) {
    if (has_expired) {
      warn_of_unknown_backups("the timeout expired before the query");
    } else if (list.error().code != ErrorCode::kUnsupported) {  // That leader makes no backups.
      warn_of_unknown_backups(list.error());
    }
  } else if (status.is_metadata_available) {
    context.deadline = std::min(context.deadline, get_time() + context.query_timeout);
    if (Result<BackupReport> report = co_await load_backup_report(context, *list)) {
      status.backups = std::move(report->volumes);
      std::ranges::move(report->warnings, std::back_inserter(status.warnings));
    } else {
      warn_of_unknown_backups(report.error());
    }
  } else if (std::ranges::any_of(list->schedules(), has_backup)) {
    warn_of_unknown_backups("a shard is unavailable");
  }
}

Status check_ready(const ClusterStatus& status,
                   const std::map<std::string, std::string>& rpc_addresses) {
  if (!status.is_metadata_available) {
    return make_error(ErrorCode::kUnavailable, "the cluster is not ready. {}",
                      fmt::join(status.problems, " "));
  }
  std::multimap<std::string_view, std::string_view> running_addresses;  // By name.
  for (const NodeInfo& node : status.nodes) {
    // A storage node cannot compare its disk with a shard that is not confirmed.
    if (node.is_up || (node.is_reconciling && status.has_unconfirmed_history)) {
      running_addresses.emplace(node.name, node.rpc_address);
    }
  }
  std::vector<std::string> missing_names;
  for (const auto& [name, address] : rpc_addresses) {
    const auto [first, last] = running_addresses.equal_range(name);
    if (first == last) {
      missing_names.push_back(name);
    } else if (!address.empty() && std::none_of(first, last, [&](const auto& entry) {
                 return entry.second == address;
               })) {
      missing_names.push_back(
          fmt::format("{} at {} (it runs at {})", name, address, first->second));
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

std::set<std::string> list_releases(const ClusterStatus& status) {
  std::set<std::string> releases;
  for (const NodeInfo& node : status.nodes) {
    if (node.release) {
      releases.insert(*node.release);
    }
  }
  return releases;
}

Task<ClusterStatus> get_status(Context context) {
  std::optional<std::vector<std::string>> causes;
  TaskScope diagnosis;
  diagnosis.spawn(store_result(diagnose_after_delay(context), causes));
  std::set<NodeId> unheard_nodes;
  Result<ClusterReports> reports = co_await load_reports(context, unheard_nodes);
  if (!reports || !reports->unavailable_shards.empty()) {
    co_await diagnosis.join();
  }
  std::vector<std::string> problems = std::move(causes).value_or(std::vector<std::string>());
  if (!reports) {
    if (problems.empty()) {
      problems.push_back(
          fmt::format("The metadata service has no quorum, cannot be reached, or is too slow ({}). "
                      "Start the metadata nodes that are down. If all run, use a longer --timeout.",
                      reports.error()));
    }
    co_return ClusterStatus{.problems = std::move(problems)};
  }
  reports->metadata_problems = std::move(problems);
  ClusterStatus status = assess_health(*reports);
  report_unheard_nodes(unheard_nodes, status);
  co_await assess_schedules(context, status);
  co_await assess_missing_parents(context, *reports, status);
  co_await assess_witness_links(context, *reports, status);
  assess_gateways(*reports, status);
  status.format_version = reports->membership.format_version();
  if (status.format_version < kNewestFormatVersion) {
    status.warnings.push_back(fmt::format(
        "The upgrade is not finalized: format version {} is active, and the protections of version "
        "{} are not. Run 'caldera cluster finalize-upgrade'.",
        status.format_version, kNewestFormatVersion));
  }
  co_return status;
}

Task<Status> wait_until_ready(Context context, std::vector<std::string> node_names) {
  std::map<std::string, std::string> rpc_addresses;
  for (std::string& name : node_names) {
    rpc_addresses.try_emplace(std::move(name));
  }
  return wait_until_ready_at_addresses(context, std::move(rpc_addresses));
}

Task<Status> wait_until_ready_at_addresses(Context context,
                                           std::map<std::string, std::string> rpc_addresses) {
  context.query_timeout = kDefaultQueryTimeout;  // A later attempt may find other replicas.
  while (true) {
    const Status readiness = check_ready(co_await get_status(context), rpc_addresses);
    if (readiness ||
        get_time() + kReadinessPollInterval + kMinReadinessAttemptDuration >= context.deadline) {
      co_return readiness;
    }
    co_await sleep_for(kReadinessPollInterval);
  }
}

}  // namespace caldera::management
