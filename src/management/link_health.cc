#include "management/link_health.h"

#include <set>

namespace caldera::management {
namespace {

std::string get_node_name(const ClusterStatus& status, const std::string& address) {
  const auto node = std::ranges::find_if(status.nodes, [&](const NodeInfo& other) {
    return other.role == NodeRole::kMetadata && other.address == address;
  });
  return node == status.nodes.end() ? address : node->name;
}

std::string format_names(const std::set<std::string>& names) {
  return format_name_list(std::vector(names.begin(), names.end()));
}

}  // namespace

void assess_metadata_links(const ClusterReports& reports, ClusterStatus& status) {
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

}  // namespace caldera::management
