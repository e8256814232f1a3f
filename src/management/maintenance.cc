#include "management/maintenance.h"

#include <algorithm>
#include <set>

#include "chunk/failure_domain_map.h"
#include "management/link_health.h"
#include "management/membership.h"
#include "management/requests.h"
#include "management/status.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/cluster_space.h"
#include "protocol/stop_permit.h"
#include "rpc/builtin_methods.h"

namespace caldera::management {
namespace {

using Names = std::vector<std::string>;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kViewInterval = 1s;
constexpr Duration kProbeTimeout = 5s;
constexpr Duration kAssessmentTimeout = 5s;  // No assessment starts with less time left.

constexpr std::array kStorageAndMetadataRoles{NodeRole::kStorage, NodeRole::kMetadata};

// The cluster as it would be with some nodes stopped.
class StopForecast {
 public:
  Task<Status> load_state(Context context, const NodeSelection& selection) {
    CO_ASSIGN_OR_RETURN(const proto::Membership membership,
                        co_await load_membership_with_tested_links(context));
    CO_ASSIGN_OR_RETURN(groups_.emplace_back(), co_await load_group_health(context, ShardId()));
    nodes_ = make_node_list(membership, groups_);
    format_version_ = membership.format_version();
    CO_ASSIGN_OR_RETURN(selected_, select_nodes(nodes_, selection, kAllRoles));
    std::set<std::pair<NodeRole, std::string>> selected_keys;
    for (const NodeInfo& node : selected_) {
      selected_keys.emplace(node.role, node.name);
    }
    proto::GetShardStatisticsRequest request = make_statistics_request(membership);
    request.set_skips_maps(!stops_role(NodeRole::kStorage));
    for (NodeInfo& node : nodes_) {
      if (node.maintenance_end_time || selected_keys.contains({node.role, node.name})) {
        node.is_up = false;
        if (node.role == NodeRole::kStorage) {
          request.add_down_nodes(node.id.value);
        } else if (node.role == NodeRole::kMetadata) {
          stopped_voters_.insert(node.address);
        }
      }
    }
    for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
      // No selection includes a node that has lost its name, so it may stop with any host.
      if (node.is_replaced() && node.info().is_up()) {
        request.add_down_nodes(node.info().id());
      }
      if (const proto::StorageNodeInfo& info = node.info();
          is_in_service(info) && std::ranges::count(request.down_nodes(), info.id()) == 0) {
        remaining_hosts_.add_node(info);
      }
    }
    CO_RETURN_IF_ERROR(co_await run_for_each_shard(
        context, [&](ShardId shard) { return load_shard(context, shard, request); }));
    remaining_hosts_.set_live_bytes(live_bytes_);
    if (stops_role(NodeRole::kStorage)) {
      if (const Status status = check_storage_links_tested(membership); !status) {
        link_problems_.push_back(status.error().message);
      }
      for (const StorageLinkFault& fault : list_storage_link_faults(nodes_)) {
        CO_RETURN_IF_ERROR(co_await assess_link_fault(context, fault, request));
      }
    }
    co_return Status();
  }

  const std::vector<NodeInfo>& get_nodes() const { return nodes_; }
  FormatVersion get_format_version() const { return format_version_; }

  // Only the roles that are being stopped matter: a worker may stop while writes stall.
  StopAssessment make_assessment() const {
    StopAssessment assessment{.names = list_node_names(selected_)};
    if (stops_role(NodeRole::kStorage)) {
      assess_storage(assessment);
      assess_space(assessment);
      std::ranges::copy(link_problems_, std::back_inserter(assessment.problems));
    }
    if (stops_role(NodeRole::kMetadata)) {
      assess_metadata(assessment);
    }
    if (stops_role(NodeRole::kGateway)) {
      assessment.warnings.emplace_back(
          "A gateway's NBD connections close. Their clients must reconnect, as QEMU does with "
          "reconnect-delay.");
    }
    if (stops_role(NodeRole::kWorker) && std::ranges::none_of(nodes_, [](const NodeInfo& node) {
          return node.role == NodeRole::kWorker && node.is_up;
        })) {
      assessment.warnings.emplace_back("No worker would be left to repair and to reclaim space.");
    }
    return assessment;
  }

 private:
  Task<Status> load_shard(Context context, ShardId shard,
                          proto::GetShardStatisticsRequest request) {
    CO_ASSIGN_OR_RETURN(const proto::ShardStatistics statistics,
                        co_await call_shard(context, shard, methods::kGetShardStatistics, request));
    max_lost_count_ = std::max(max_lost_count_, statistics.max_lost_fragment_count());
    live_bytes_ += statistics.stored_bytes() - statistics.dead_bytes();
    CO_ASSIGN_OR_RETURN(proto::GroupHealth group, co_await load_group_health(context, shard));
    groups_.push_back(std::move(group));
    co_return Status();
  }

  // For the gateways of `fault`, its nodes are down in addition to those of `request`.
  Task<Status> assess_link_fault(Context context, const StorageLinkFault& fault,
                                 proto::GetShardStatisticsRequest request) {
    for (const NodeId node : fault.nodes) {
      request.add_down_nodes(node.value);
    }
    CO_ASSIGN_OR_RETURN(const auto shards, co_await load_shard_statistics(context, request));
    const bool stalls_reads = std::ranges::any_of(shards, [](const proto::ShardStatistics& shard) {
      return shard.max_lost_fragment_count() > kParityFragmentCount;
    });
    if (stalls_reads || fault.usable_host_count < kFragmentCount) {
      link_problems_.push_back(
          fmt::format("{} would stall on {}, to which these storage nodes do not answer: {}.",
                      stalls_reads ? "Reads" : "Writes", format_name_list(fault.gateway_names),
                      format_name_list(fault.node_names)));
    }
    co_return Status();
  }

  bool stops_role(NodeRole role) const {
    return std::ranges::any_of(selected_, [&](const NodeInfo& node) {
      return node.role == role && node.state != NodeState::kRetired;
    });
  }

  void assess_storage(StopAssessment& assessment) const {
    const RackSpread usable = make_active_spread(nodes_, &NodeInfo::is_up);
    const uint64_t live_bytes = to_raw_bytes(live_bytes_);
    const bool lacks_rack_space =
        !has_working_space(live_bytes, remaining_hosts_.compute_rack_tolerant_capacity()) &&
        has_working_space(live_bytes, remaining_hosts_.compute_balanced_capacity());
    if (make_active_spread(nodes_).can_survive_rack_failure() &&
        (!usable.can_survive_rack_failure() || lacks_rack_space)) {
      assessment.warnings.emplace_back(
          "New data would not survive a rack failure until it is spread after their return.");
    }
    if (usable.get_host_count() < kFragmentCount) {
      assessment.problems.push_back(
          fmt::format("Writes would stall: {} storage hosts would be usable, and a write needs {}.",
                      usable.get_host_count(), kFragmentCount));
    } else if (usable.get_host_count() == kFragmentCount) {
      assessment.warnings.emplace_back("One more storage host that fails would stall writes.");
    }
    if (max_lost_count_ > kParityFragmentCount) {
      assessment.problems.push_back(
          fmt::format("Reads would stall: some data would have {} fragments, and a read needs {}.",
                      kFragmentCount - max_lost_count_, kDataFragmentCount));
    } else if (max_lost_count_ == kParityFragmentCount) {
      assessment.warnings.emplace_back("One more storage node that fails could stall reads.");
    }
  }

  // One host may always stop, or a full cluster could not be restarted or upgraded.
  void assess_space(StopAssessment& assessment) const {
    const size_t host_count = remaining_hosts_.get_host_count();
    if (host_count < kFragmentCount ||
        has_working_space(to_raw_bytes(live_bytes_),
                          remaining_hosts_.compute_balanced_capacity())) {
      return;
    }
    const ClusterSpace space = remaining_hosts_.measure_space();
    const bool is_paced_at_once = space.get_free_fraction() < kMaxConservedFraction;
    const bool stops_one_host = host_count + 1 >= make_active_spread(nodes_).get_host_count();
    (is_paced_at_once && !stops_one_host ? assessment.problems : assessment.warnings)
        .push_back(fmt::format(
            "The other storage hosts lack the space for all data, so writes would slow down, and "
            "stall after about {} MiB.",
            space.get_writable_bytes() / kMiB));
  }

  void assess_metadata(StopAssessment& assessment) const {
    const auto remains_in_quorum = [&](const proto::GroupHealth::Voter& voter) {
      return is_counted_in_quorums(voter) && !stopped_voters_.contains(voter.address());
    };
    bool lacks_spare_voter = false;
    for (const proto::GroupHealth& group : groups_) {
      const int remaining_count = std::ranges::count_if(group.voters(), remains_in_quorum);
      const int quorum_size = group.voters_size() / 2 + 1;
      if (remaining_count < quorum_size) {
        assessment.problems.push_back(
            fmt::format("A metadata group would have {} of {} voters, and its quorum is {}.",
                        remaining_count, group.voters_size(), quorum_size));
        return;
      }
      lacks_spare_voter |= remaining_count == quorum_size;
    }
    if (lacks_spare_voter) {
      assessment.warnings.emplace_back("One more metadata node that fails could stall I/O.");
    }
  }

  std::vector<NodeInfo> nodes_;  // `is_up` is the forecast.
  std::vector<NodeInfo> selected_;
  std::set<std::string> stopped_voters_;  // The addresses of those selected or in maintenance.
  FormatVersion format_version_ = kFormatVersion1;
  std::vector<proto::GroupHealth> groups_;
  uint32_t max_lost_count_ = 0;
  std::vector<std::string> link_problems_;
  HostSpaces remaining_hosts_;
  uint64_t live_bytes_ = 0;
};

Status check_maintenance(const StopAssessment& assessment) {
  if (!assessment.is_safe()) {
    return make_error(ErrorCode::kConflict, "cannot start maintenance. {}",
                      fmt::join(assessment.problems, " "));
  }
  return {};
}

Task<Status> wait_until_answering(Context context, NodeInfo node) {
  CO_ASSIGN_OR_RETURN(const Address address, parse_address(node.rpc_address));
  while (true) {
    const auto response = co_await context.cluster.get_rpc().call(address, rpc::kPing, {}, {},
                                                                  {.timeout = kProbeTimeout});
    if (response) {
      co_return Status();
    }
    if (get_time() + kPollInterval >= context.deadline) {
      co_return make_error(ErrorCode::kUnavailable, "node '{}' does not answer: {}", node.name,
                           response.error());
    }
    co_await sleep_for(kPollInterval);
  }
}

Task<Result<Names>> set_maintenance(Context context, std::span<const NodeInfo> all_nodes,
                                    FormatVersion version, const NodeSelection& selection,
                                    Duration duration, proto::SetMaintenanceRequest request = {}) {
  using Roles = std::span<const NodeRole>;
  CO_ASSIGN_OR_RETURN(const auto nodes,
                      select_nodes(all_nodes, selection,
                                   version >= kFormatVersion4 ? Roles(kStorageAndMetadataRoles)
                                                              : Roles(kStorageRole)));
  const Names names = list_node_names(nodes);
  for (const NodeInfo& node : nodes) {
    *(node.role == NodeRole::kStorage ? request.add_names() : request.add_metadata_names()) =
        node.name;
  }
  request.set_duration_seconds(std::chrono::ceil<std::chrono::seconds>(duration).count());
  for (const NodeInfo& node : all_nodes) {
    if (node.maintenance_end_time) {
      request.add_assumed_names(node.name);
    }
  }
  if (duration != 0s) {
    *request.mutable_assumed_nodes() = make_assumed_nodes(all_nodes);
  }
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kSetMaintenance, request));
  co_return names;
}

uint64_t get_operator_permit_id(const NodeSelection& selection) {
  if (selection.permit_holder.empty()) {
    return 0;
  }
  return derive_permit_id(selection.permit_holder) | kOperatorPermitFlag |
         (selection.rack ? kRackPermitFlag : 0);
}

Names list_newly_reserved_names(const StopAssessment& assessment) {
  Names names = assessment.reserved_names;
  for (const std::string& name : assessment.previously_reserved_names) {
    std::erase(names, name);
  }
  return names;
}

// Writers see a maintenance only with their next view, and may put 4 fragments of a stripe on its
// nodes until then. This assesses the stop again afterwards. Unless it is known to be safe, it ends
// the permit of `assessment`.
Task<Status> confirm_maintenance(Context context, NodeSelection selection,
                                 StopAssessment assessment, std::vector<NodeInfo> previous_nodes) {
  std::set<HostDomain> stopped_hosts;
  for (const NodeInfo& node : previous_nodes) {
    if (node.role == NodeRole::kStorage && node.state != NodeState::kRetired && !node.is_up) {
      stopped_hosts.insert(node.host_domain);
    }
  }
  const Names names = list_newly_reserved_names(assessment);
  if (stopped_hosts.size() <= kParityFragmentCount || names.empty()) {
    co_return Status();
  }
  co_await sleep_for(2 * context.cluster.scale_heartbeat_interval(kViewInterval));
  // The change is made, so its confirmation must not be cut short.
  context.deadline = std::max(context.deadline, get_time() + 2 * kAssessmentTimeout);
  StopForecast forecast;
  Status status = co_await forecast.load_state(context, selection);
  if (status) {
    status = check_maintenance(forecast.make_assessment());
  }
  if (!status) {
    context.deadline = std::max(context.deadline, get_time() + kAssessmentTimeout);
    if (!co_await release_stop_permit(context, assessment, /*ends_other_permits=*/false)) {
      status.error().message += fmt::format(
          "; the maintenance has started but is not confirmed: run 'caldera maintenance end {}'",
          fmt::join(names, " "));
    }
  }
  co_return status;
}

Task<Result<StopAssessment>> try_acquire_permit(Context context, NodeSelection selection,
                                                Duration duration, uint64_t permit_id) {
  if (duration < 1s || duration > kMaxMaintenanceDuration) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the maintenance duration is {} seconds, expected 1 to {}", duration / 1s,
                         kMaxMaintenanceDuration / 1s);
  }
  while (true) {
    StopForecast forecast;
    CO_RETURN_IF_ERROR(co_await forecast.load_state(context, selection));
    StopAssessment assessment = forecast.make_assessment();
    if (!assessment.is_safe()) {
      co_return assessment;
    }
    const std::vector<NodeInfo>& nodes = forecast.get_nodes();
    assessment.permit_id = forecast.get_format_version() >= kFormatVersion5 ? permit_id : 0;
    proto::SetMaintenanceRequest request;
    request.set_permit_id(assessment.permit_id);
    const Result<Names> names = co_await set_maintenance(
        context, nodes, forecast.get_format_version(), selection, duration, request);
    if (names) {
      assessment.reserved_names = *names;
      for (const NodeInfo& node : nodes) {
        if (node.maintenance_end_time && std::ranges::count(*names, node.name) != 0) {
          assessment.previously_reserved_names.push_back(node.name);
        }
      }
      CO_RETURN_IF_ERROR(co_await confirm_maintenance(context, selection, assessment, nodes));
      co_return assessment;
    }
    if (!co_await has_outdated_assumptions(context, names.error(), make_assumed_nodes(nodes))) {
      co_return std::unexpected(names.error());
    }
  }
}

}  // namespace

Task<Result<StopAssessment>> assess_stop(Context context, NodeSelection selection) {
  StopForecast forecast;
  CO_RETURN_IF_ERROR(co_await forecast.load_state(context, selection));
  co_return forecast.make_assessment();
}

Task<Result<StopAssessment>> wait_until_safe_to_stop(Context context, NodeSelection selection) {
  while (true) {
    CO_ASSIGN_OR_RETURN(StopAssessment assessment, co_await assess_stop(context, selection));
    if (assessment.is_safe() || get_time() + kAssessmentTimeout >= context.deadline) {
      co_return assessment;
    }
    co_await sleep_for(4 * kPollInterval);
  }
}

Task<Result<Names>> wait_until_up(Context context, NodeSelection selection) {
  CO_ASSIGN_OR_RETURN(const auto all_nodes, co_await list_nodes(context));
  CO_ASSIGN_OR_RETURN(const auto nodes, select_nodes(all_nodes, selection, kAllRoles));
  std::vector<Task<Status>> probes;
  for (const NodeInfo& node : nodes) {
    if (!node.rpc_address.empty()) {
      probes.push_back(wait_until_answering(context, node));
    }
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(probes)));
  CO_RETURN_IF_ERROR(co_await load_fresh_membership(context));
  // Lets the metadata leaders learn from a restarted voter that it does not count yet.
  co_await sleep_for(kPollInterval);
  CO_RETURN_IF_ERROR(co_await wait_until_ready(context, list_node_names(nodes)));
  co_return list_node_names(nodes);
}

Task<Result<StopAssessment>> reserve_stop(Context context, NodeSelection selection,
                                          Duration duration) {
  const uint64_t permit_id = get_operator_permit_id(selection);
  return try_acquire_permit(context, std::move(selection), duration, permit_id);
}

Task<Result<StopAssessment>> wait_and_reserve_stop(Context context, NodeSelection selection,
                                                   Duration duration) {
  const uint64_t permit_id = get_operator_permit_id(selection);
  return acquire_stop_permit(context, std::move(selection), duration, permit_id);
}

Task<Result<StopAssessment>> acquire_stop_permit(Context context, NodeSelection selection,
                                                 Duration duration, uint64_t permit_id) {
  while (true) {
    Result<StopAssessment> assessment =
        co_await try_acquire_permit(context, selection, duration, permit_id);
    const bool is_refused =
        assessment ? !assessment->is_safe() : has_error(assessment, ErrorCode::kConflict);
    if (!is_refused || get_time() + kAssessmentTimeout >= context.deadline) {
      co_return assessment;
    }
    co_await sleep_for(4 * kPollInterval);
  }
}

Task<Status> release_stop_permit(Context context, StopAssessment assessment,
                                 bool ends_other_permits) {
  // An earlier permit with the same ID is indistinguishable from this one, so both stay or end.
  const bool is_id_shared =
      assessment.permit_id == 0 || (assessment.permit_id & kOperatorPermitFlag) != 0;
  const NodeSelection selection{.names = is_id_shared && !ends_other_permits
                                             ? list_newly_reserved_names(assessment)
                                             : assessment.reserved_names};
  if (selection.names.empty()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  const std::vector<NodeInfo> nodes = make_node_list(membership, {});
  proto::SetMaintenanceRequest request;
  // The upgrade may have been finalized since. An end with the ID 0 would then remove all permits,
  // and one with the ID of an operator who holds none removes permit 0.
  const bool has_permit_ids = membership.format_version() >= kFormatVersion5;
  request.set_permit_id(assessment.permit_id == 0 && has_permit_ids ? kOperatorPermitFlag
                                                                    : assessment.permit_id);
  request.set_ends_other_permits(ends_other_permits);
  CO_RETURN_IF_ERROR(co_await set_maintenance(context, nodes, membership.format_version(),
                                              selection, 0s, request));
  co_return Status();
}

Task<Status> abandon_stop_permit(Context context, StopAssessment assessment) {
  if (assessment.permit_id != 0) {
    proto::SetMaintenanceRequest request;
    request.set_permit_id(assessment.permit_id | kAbandonedPermitFlag);
    CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kSetMaintenance, request));
  }
  co_return Status();
}

Task<Result<Names>> start_maintenance(Context context, NodeSelection selection, Duration duration) {
  CO_ASSIGN_OR_RETURN(StopAssessment assessment,
                      co_await reserve_stop(context, std::move(selection), duration));
  CO_RETURN_IF_ERROR(check_maintenance(assessment));
  co_return std::move(assessment.reserved_names);
}

Task<Result<Names>> end_maintenance(Context context, NodeSelection selection) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  const std::vector<NodeInfo> nodes = make_node_list(membership, {});
  proto::SetMaintenanceRequest request;
  if (membership.format_version() >= kFormatVersion5) {
    request.set_permit_id(get_operator_permit_id(selection));
  }
  co_return co_await set_maintenance(context, nodes, membership.format_version(), selection, 0s,
                                     request);
}

}  // namespace caldera::management
