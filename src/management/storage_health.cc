#include "management/storage_health.h"

#include <algorithm>
#include <map>
#include <set>

#include "chunk/failure_domain_map.h"
#include "management/drain.h"
#include "management/membership.h"
#include "protocol/cluster_space.h"
#include "protocol/node_usage.h"

namespace caldera::management {
namespace {

void assess_exposure(const ClusterReports& reports, ClusterStatus& status) {
  uint64_t by_host_count = 0;
  uint64_t by_rack_count = 0;
  for (const proto::ShardStatistics& shard : reports.shards) {
    by_host_count += shard.host_exposed_count();
    by_rack_count += shard.rack_exposed_count();
    status.tolerated_data_failure_count = std::min(
        status.tolerated_data_failure_count, kParityFragmentCount - shard.max_tolerance_deficit());
  }
  status.exposed_chunk_count = by_host_count + by_rack_count;
  if (by_host_count != 0) {
    add_problem(status, Health::kDegraded,
                fmt::format("{} chunks have several fragments on one host. They are spread while a "
                            "worker runs and {} hosts are up and have space.",
                            by_host_count, kFragmentCount));
  }
  if (by_rack_count != 0) {
    add_problem(
        status, Health::kDegraded,
        fmt::format(
            "{} chunks have more than {} fragments in one rack, and would be unreadable without "
            "it. They are spread while a worker runs and the other racks are up and have space.",
            by_rack_count, kParityFragmentCount));
  }
  if (std::ranges::any_of(reports.shards, &proto::ShardStatistics::has_other_layout)) {
    status.tolerated_data_failure_count = 0;
    add_problem(
        status, Health::kDegraded,
        "A shard has not learned of the latest change of the storage nodes, so its redundancy is "
        "unknown. If this lasts, check the network between the metadata nodes.");
  }
}

void add_layout_warnings(ClusterStatus& status) {
  std::map<HostDomain, std::string_view> racks_by_host;
  std::vector<std::string> disagreeing_names;
  std::vector<std::string> ambiguous_names;
  for (const NodeInfo& node : status.nodes) {
    if (node.role == NodeRole::kStorage &&
        racks_by_host.emplace(node.host_domain, node.rack).first->second != node.rack) {
      disagreeing_names.push_back(node.name);
    }
    if (!validate_domain_name("host", node.host) || !validate_domain_name("rack", node.rack)) {
      ambiguous_names.push_back(node.name);
    }
  }
  if (!disagreeing_names.empty()) {
    status.warnings.push_back(
        fmt::format("These storage nodes name another rack than a node on the same host: {}. "
                    "Correct 'rack', and restart them.",
                    format_name_list(disagreeing_names)));
  }
  if (!ambiguous_names.empty()) {
    status.warnings.push_back(
        fmt::format("The host or rack of these nodes is not printable ASCII, and may only look "
                    "like that of others: {}. Rename it, and restart them.",
                    format_name_list(ambiguous_names)));
  }
  const RackSpread spread = make_active_spread(status.nodes);
  if (spread.get_host_count() >= kFragmentCount && !spread.can_survive_rack_failure()) {
    status.warnings.push_back(
        fmt::format("Data is unreadable if a rack fails: {} fragments do not fit with at most {} "
                    "in a rack. Add storage hosts in other racks.",
                    kFragmentCount, kParityFragmentCount));
  }
}

void assess_substitutes(const ClusterReports& reports, ClusterStatus& status) {
  std::vector<std::string> names;
  for (const proto::Membership::StorageNode& node : reports.membership.storage_nodes()) {
    if (!node.is_replaced() && node.info().substitution_time() != 0 &&
        !node.info().accepts_data_loss()) {
      names.push_back(node.info().name());
    }
  }
  if (names.size() > kParityFragmentCount) {
    status.warnings.push_back(fmt::format(
        "The disks of these nodes were exchanged in the last 7 days: {}. Data that is moved onto "
        "over 3 of them keeps its source, even if writes then fail for lack of space. If the other "
        "disks will not return, restart the nodes with accept_data_loss = \"yes\".",
        format_name_list(names)));
  }
}

}  // namespace

void assess_failure_domains(const ClusterReports& reports, ClusterStatus& status) {
  assess_exposure(reports, status);
  add_layout_warnings(status);
}

void assess_replaced_disks(const ClusterReports& reports, ClusterStatus& status) {
  assess_substitutes(reports, status);
  const NodeUsage usage(reports.shards);
  std::vector<std::string> running_names;
  std::set<std::string> referenced_names;
  for (const proto::Membership::StorageNode& node : reports.membership.storage_nodes()) {
    if (node.is_replaced() && node.info().is_up()) {
      running_names.push_back(fmt::format("{} at {}", node.info().name(), node.info().address()));
    } else if (node.is_replaced() && usage.get_fragment_count(NodeId(node.info().id())) != 0) {
      referenced_names.insert(node.info().name());
    }
  }
  if (!running_names.empty()) {
    add_problem(status, Health::kDegraded,
                fmt::format("These storage nodes are being emptied, because nodes that started "
                            "later share their name: {}. Restart them under other names.",
                            format_name_list(running_names)));
  }
  if (!referenced_names.empty()) {
    const std::vector names(referenced_names.begin(), referenced_names.end());
    add_problem(status, Health::kDegraded,
                fmt::format("Previous disks of these storage nodes hold fragments that are not "
                            "rebuilt yet: {}. Such a disk serves again when a node starts on it, "
                            "under any name. If it is lost, accept_data_loss = \"yes\" on the node "
                            "makes reads that need it fail instead of waiting.",
                            format_name_list(names)));
  }
}

void assess_drains(const ClusterReports& reports, ClusterStatus& status) {
  const NodeUsage usage(reports.shards);
  std::vector<std::string> retaining_names;
  std::vector<std::string> referenced_names;
  for (const DrainProgress& drain : make_drain_list(reports.membership, usage)) {
    if (drain.fragment_count != 0) {
      referenced_names.push_back(drain.name);
    } else if (drain.has_retained_sources) {
      retaining_names.push_back(drain.name);
    }
  }
  std::vector<std::string> unconfirmed_names;
  HostSpaces hosts;
  for (const proto::Membership::StorageNode& node : reports.membership.storage_nodes()) {
    const proto::StorageNodeInfo& info = node.info();
    if (info.state() == proto::NODE_STATE_ACTIVE && (is_unconfirmed(info) || !info.is_up())) {
      unconfirmed_names.push_back(info.name());
    }
    if (info.state() == proto::NODE_STATE_ACTIVE && info.is_up()) {
      hosts.add_node(info);
    }
  }
  if (!retaining_names.empty() && !unconfirmed_names.empty()) {
    status.warnings.push_back(fmt::format(
        "These draining nodes keep the previous copy of data that was moved onto unconfirmed "
        "disks: "
        "{}. These nodes are down, or run on disks that have replaced others: {}. Start them on "
        "their original disks if those exist. Otherwise the drain ends within 7 days, or when "
        "they run with accept_data_loss = \"yes\". For a dead "
        "draining node, 'caldera node remove --force' discards its copies.",
        format_name_list(retaining_names), format_name_list(unconfirmed_names)));
  }
  if (!referenced_names.empty() && hosts.get_host_count() >= kFragmentCount &&
      !has_working_space(to_raw_bytes(status.stored_bytes - status.dead_bytes),
                         hosts.compute_balanced_capacity())) {
    status.warnings.push_back(
        fmt::format("The active nodes lack the space for the data of these draining nodes: {}. "
                    "Start or add storage nodes, delete data, or cancel the drain.",
                    format_name_list(referenced_names)));
  }
}

}  // namespace caldera::management
