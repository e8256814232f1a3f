#include "management/node_selection.h"

#include <algorithm>
#include <set>

namespace caldera::management {

Result<std::vector<NodeInfo>> select_nodes(std::span<const NodeInfo> nodes,
                                           const NodeSelection& selection,
                                           std::span<const NodeRole> roles) {
  if (!selection.names.empty() + selection.host.has_value() + selection.rack.has_value() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "expected either node names, a host or a rack");
  }
  const std::set<std::string> names(selection.names.begin(), selection.names.end());
  std::set<std::string> missing_names = names;
  const std::string domain =
      canonicalize_domain_name(selection.host.value_or(selection.rack.value_or("")));
  const auto has_domain_name = [&](const NodeInfo& node) {
    return names.empty() && !node.host.empty() &&
           canonicalize_domain_name(selection.host ? node.host : node.rack) == domain;
  };
  std::set<HostDomain> hosts;
  for (const NodeInfo& node : nodes) {
    if (node.role == NodeRole::kStorage && has_domain_name(node)) {
      hosts.insert(node.host_domain);
    }
  }
  std::vector<NodeInfo> selected;
  for (const NodeInfo& node : nodes) {
    const bool is_in_domain = has_domain_name(node) || hosts.contains(node.host_domain);
    if ((is_in_domain || names.contains(node.name)) && std::ranges::count(roles, node.role) > 0) {
      selected.push_back(node);
      missing_names.erase(node.name);
    }
  }
  if (!selected.empty() && missing_names.empty()) {
    return selected;
  }
  std::vector<std::string_view> role_names;
  std::ranges::transform(roles, std::back_inserter(role_names), format_node_role);
  const std::string noun = roles.size() == kAllRoles.size()
                               ? "node"
                               : fmt::format("{} node", fmt::join(role_names, " or "));
  return make_error(ErrorCode::kNotFound, "no {} {} {:?}", noun,
                    selection.host ? "is on host" : (selection.rack ? "is in rack" : "is called"),
                    names.empty() ? selection.host.value_or(selection.rack.value_or(""))
                                  : *missing_names.begin());
}

std::vector<std::string> list_node_names(std::span<const NodeInfo> nodes) {
  std::vector<std::string> names;
  std::ranges::transform(nodes, std::back_inserter(names), &NodeInfo::name);
  return names;
}

}  // namespace caldera::management
