#include "management/link_health.h"

#include <map>
#include <set>

#include "management/membership.h"
#include "metadata/cluster/format_support.h"
#include "protocol/geometry.h"
#include "protocol/reachability_methods.h"
#include "rpc/builtin_methods.h"

namespace caldera::management {
namespace {

constexpr Duration kPingTimeout = 500ms;

std::string get_node_name(const ClusterStatus& status, const std::string& address) {
  const auto node = std::ranges::find_if(status.nodes, [&](const NodeInfo& other) {
    return other.role == NodeRole::kMetadata && other.address == address;
  });
  return node == status.nodes.end() ? address : node->name;
}

std::string format_names(const std::set<std::string>& names) {
  return format_name_list(std::vector(names.begin(), names.end()));
}

Task<Status> add_if_answering(Context context, std::string address,
                              std::set<std::string>& addresses) {
  CO_RETURN_IF_ERROR(co_await ping_node(context, address));
  addresses.insert(std::move(address));
  co_return Status();
}

void assess_cut_replicas(const ClusterReports& reports, ClusterStatus& status) {
  std::set<std::string> links;
  for (const proto::GroupHealth& group : reports.groups) {
    for (const proto::GroupHealth::Voter& voter : group.voters()) {
      if (!voter.is_reachable() && reports.cut_replicas.contains(voter.address())) {
        links.insert(fmt::format("{} to {}", get_node_name(status, group.leader_address()),
                                 get_node_name(status, voter.address())));
      }
    }
  }
  for (NodeInfo& node : status.nodes) {
    node.has_cut_link =
        node.role == NodeRole::kMetadata && reports.cut_replicas.contains(node.address);
  }
  if (!links.empty()) {
    add_problem(
        status, Health::kDegraded,
        fmt::format("These metadata nodes run, but the first of each pair leads a group and "
                    "gets no answer from the second: {}. Check the network between them, "
                    "and the disk of the second.",
                    format_names(links)));
  }
}

// Nodes of earlier releases can run beside this one only from format version 3 on.
Status check_rolling_restart_supported(const proto::Membership& membership) {
  if (membership.format_version() >= kFormatVersion3 ||
      !has_error(
          check_nodes_support_format(membership, kNewestFormatVersion, DownNodePolicy::kIgnore),
          ErrorCode::kConflict)) {
    return {};
  }
  return make_error(
      ErrorCode::kUnsupported,
      "the upgrade to {} cannot be a rolling restart, because the active format version {} is "
      "below {}: stop all nodes, install the new release on every host, and start them",
      get_release_version(), membership.format_version(), kFormatVersion3);
}

}  // namespace

Task<Status> ping_node(Context context, std::string address) {
  CO_ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
  CO_RETURN_IF_ERROR(co_await context.cluster.get_rpc().call(
      parsed, rpc::kPing, {}, {},
      {.timeout = std::min(kPingTimeout, context.deadline - get_time()),
       .lane = rpc::Lane::kControl}));
  co_return Status();
}

Task<std::set<std::string>> find_cut_replicas(Context context, const ClusterReports& reports) {
  std::set<std::string> unreachable_addresses;
  for (const proto::GroupHealth& group : reports.groups) {
    for (const proto::GroupHealth::Voter& voter : group.voters()) {
      if (!voter.is_reachable()) {
        unreachable_addresses.insert(voter.address());
      }
    }
  }
  std::set<std::string> addresses;
  std::vector<Task<Status>> pings;
  for (const proto::Membership::Service& service : reports.membership.services()) {
    if (const std::string& address = service.registration().raft_address();
        service.is_up() && unreachable_addresses.contains(address)) {
      pings.push_back(add_if_answering(context, address, addresses));
    }
  }
  co_await wait_for_all(std::move(pings));
  co_return addresses;
}

void assess_metadata_links(const ClusterReports& reports, ClusterStatus& status) {
  assess_cut_replicas(reports, status);
  std::set<std::string> slow_nodes;
  std::set<std::string> broken_links;
  for (const proto::GroupHealth& group : reports.groups) {
    for (const proto::GroupHealth::Voter& voter : group.voters()) {
      if (!voter.is_reachable()) {
        continue;
      }
      if (voter.is_slow()) {
        slow_nodes.insert(get_node_name(status, voter.address()));
      }
      for (const std::string& gateway : voter.disconnected_gateways()) {
        broken_links.insert(
            fmt::format("{} to {}", gateway, get_node_name(status, voter.address())));
      }
    }
  }
  if (!slow_nodes.empty()) {
    add_problem(status, Health::kDegraded,
                fmt::format("These metadata nodes lead no group, because they are slow or lose "
                            "packets: {}. Check their network and CPU load.",
                            format_names(slow_nodes)));
  }
  if (!broken_links.empty()) {
    add_problem(status, Health::kDegraded,
                fmt::format("These links are down or slow, so the gateways use other metadata "
                            "nodes: {}. Check the network between them.",
                            format_names(broken_links)));
  }
}

Status check_storage_links_tested(const proto::Membership& membership) {
  if (membership.storage_nodes().empty()) {
    return {};  // No gateway sends a report.
  }
  HashSet<uint32_t> up_nodes;
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    if (node.info().is_up()) {
      up_nodes.insert(node.info().id());
    }
  }
  const auto has_untested_link = [&](const auto& report) {
    const auto marker = std::ranges::find(report, kCompleteLinkReportMarker);
    return marker == report.end() ||
           std::any_of(marker, report.end(), [&](uint32_t id) { return up_nodes.contains(id); });
  };
  std::vector<std::string> names;
  for (const proto::Membership::Service& service : membership.services()) {
    if (service.registration().role() == proto::ServiceHeartbeatRequest::ROLE_GATEWAY &&
        service.is_up() && has_untested_link(service.unreachable_nodes())) {
      names.push_back(service.registration().name());
    }
  }
  if (!names.empty()) {
    return make_error(ErrorCode::kConflict,
                      "These gateways have not yet tested their links to the storage nodes: {}.",
                      format_name_list(names));
  }
  return {};
}

Task<Result<proto::Membership>> load_membership_with_tested_links(Context context) {
  constexpr Duration kPollInterval = 250ms;
  constexpr Duration kDeadlineMargin = 3s;  // For the next heartbeats and the caller's queries.
  while (true) {
    CO_ASSIGN_OR_RETURN(proto::Membership membership, co_await load_fresh_membership(context));
    CO_RETURN_IF_ERROR(check_rolling_restart_supported(membership));
    if (check_storage_links_tested(membership) ||
        get_time() + kDeadlineMargin >= context.deadline) {
      co_return membership;
    }
    co_await sleep_for(kPollInterval);
  }
}

std::vector<StorageLinkFault> list_storage_link_faults(std::span<const NodeInfo> nodes,
                                                       NodeRole role) {
  HashMap<NodeId, std::string> storage_names;
  for (const NodeInfo& node : nodes) {
    if (node.role == NodeRole::kStorage && node.is_up && node.state != NodeState::kRetired) {
      storage_names.emplace(node.id, node.name);
    }
  }
  std::map<std::set<NodeId>, std::vector<std::string>> gateways_by_nodes;
  for (const NodeInfo& gateway : nodes) {
    std::set<NodeId> ids(gateway.unreachable_nodes.begin(), gateway.unreachable_nodes.end());
    std::erase_if(ids, [&](NodeId id) { return !storage_names.contains(id); });
    if (gateway.role == role && gateway.is_up && !ids.empty()) {
      gateways_by_nodes[ids].push_back(gateway.name);
    }
  }
  std::vector<StorageLinkFault> faults;
  for (const auto& [ids, gateway_names] : gateways_by_nodes) {
    StorageLinkFault& fault = faults.emplace_back(gateway_names);
    fault.nodes = ids;
    for (const NodeId id : ids) {
      fault.node_names.push_back(storage_names.at(id));
    }
    fault.usable_host_count = make_active_spread(nodes, [&](const NodeInfo& node) {
                                return node.is_up && !ids.contains(node.id);
                              }).get_host_count();
  }
  return faults;
}

void assess_storage_links(ClusterStatus& status) {
  const auto report_fault = [&](const StorageLinkFault& fault, Health health,
                                std::string_view effect) {
    add_problem(status, health,
                fmt::format("These storage nodes run, but do not answer {}{}: {}. Check the "
                            "network, the firewall and the MTU between them.",
                            format_name_list(fault.gateway_names), effect,
                            format_name_list(fault.node_names)));
  };
  const std::vector<StorageLinkFault> faults = list_storage_link_faults(status.nodes);
  size_t writing_gateway_count = std::ranges::count_if(status.nodes, [](const NodeInfo& node) {
    return node.role == NodeRole::kGateway && node.is_up;
  });
  uint32_t max_host_count = 0;
  for (const StorageLinkFault& fault : faults) {
    std::set<HostDomain> hosts;
    for (const NodeInfo& node : status.nodes) {
      if (node.role == NodeRole::kStorage && fault.nodes.contains(node.id)) {
        hosts.insert(node.host_domain);
      }
    }
    max_host_count = std::max<uint32_t>(max_host_count, hosts.size());
    status.tolerated_write_failure_count =
        std::min(status.tolerated_write_failure_count,
                 subtract_saturating(fault.usable_host_count, kFragmentCount));
    const bool stalls_writes = fault.usable_host_count < kFragmentCount;
    writing_gateway_count -= stalls_writes ? fault.gateway_names.size() : 0;
    report_fault(fault, writing_gateway_count == 0 ? Health::kUnavailable : Health::kDegraded,
                 stalls_writes ? ", whose writes stall" : "");
  }
  status.tolerated_data_failure_count =
      subtract_saturating(status.tolerated_data_failure_count, max_host_count);
  for (const StorageLinkFault& fault : list_storage_link_faults(status.nodes, NodeRole::kWorker)) {
    report_fault(fault, Health::kDegraded, "");
  }
}

}  // namespace caldera::management
