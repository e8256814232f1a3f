#include "metadata/jobs/cluster_conditions.h"

#include <algorithm>

#include "protocol/space_balance.h"

namespace caldera {

bool is_substitute(const proto::StorageNodeInfo& info) {
  return info.substitution_time() != 0 && !info.accepts_data_loss();
}

void ClusterConditions::record_sample(const HashMap<NodeId, StorageNode>& nodes,
                                      uint64_t live_bytes) {
  domains_.update(nodes);
  absent_ = find_absent_nodes(nodes);
  hosts_by_class_ = {};
  HostSpaces hosts(compute_min_live_bytes(live_bytes, uncounted_bytes_));
  std::vector<const proto::NodeSpace*> healthy_spaces;
  HashSet<HostDomain> substitute_hosts;
  size_t substitute_count = 0;
  used_bytes_ = 0;
  for (const auto& [id, storage_node] : nodes) {
    Node& node = nodes_[id];
    node.state = storage_node.info.state();
    node.host = get_host_domain(id, storage_node.info);
    node.is_in_maintenance = storage_node.info.maintenance_end_time() != 0;
    node.is_absent = std::ranges::binary_search(absent_.nodes, id);
    if (node.state != proto::NODE_STATE_RETIRED) {
      used_bytes_ += storage_node.info.space().used_bytes();
    }
    if (storage_node.info.is_up()) {
      node.down_time.reset();
      node.failed_host_bytes = 0;
    } else if (!node.down_time) {
      node.down_time = get_time();
    }
    if (!node.is_healthy()) {
      continue;
    }
    healthy_spaces.push_back(&storage_node.info.space());
    hosts.add_node(node.host, storage_node.info.rack(), storage_node.info.space());
    hosts_by_class_[proto::SPACE_CLASS_USER].insert(node.host);
    if (has_space_for(proto::SPACE_CLASS_MOVE, storage_node.info.space())) {
      hosts_by_class_[proto::SPACE_CLASS_MOVE].insert(node.host);
    }
    if (is_substitute(storage_node.info)) {
      substitute_hosts.insert(node.host);
      ++substitute_count;
    }
  }
  // With a mean of one substitute for each chunk, 1.3% of the chunks have over 3.
  has_many_substitutes_ = substitute_hosts.size() > kParityFragmentCount &&
                          substitute_count * kFragmentCount > healthy_spaces.size();
  record_failed_hosts(nodes);
  record_surplus_nodes(nodes, hosts);
  can_hold_all_data_ =
      !is_outage(absent_.fraction) ||
      has_repair_space(to_raw_bytes(live_bytes), hosts.compute_balanced_capacity());
  if (hosts.get_host_count() < kFragmentCount) {
    space_ = {};
    relocation_budget_ = {};
    return;
  }
  space_ = hosts.measure_space();
  evenly_available_bytes_ =
      std::min(space_.available_bytes, compute_evenly_available_bytes(healthy_spaces));
  live_limit_ = find_live_limit(nodes);
  // The last sum of the live bytes may precede a deletion.
  needs_exact_counts_ =
      is_near_live_limit(std::min(to_raw_bytes(live_bytes), space_.used_bytes), live_limit_);
  // Only the counts tell whether the data exceeds the racks.
  if (hosts.has_unequal_racks() && hosts.can_keep_rack_limit()) {
    hosts.set_live_bytes(live_bytes);
    needs_exact_counts_ |= !hosts.can_keep_rack_limit();
  }
  live_fraction_ = static_cast<double>(to_raw_bytes(live_bytes)) /
                   static_cast<double>(space_.get_total_bytes() + 1);
  relocation_budget_ = compute_relocation_budget(space_, healthy_spaces.size());
}

double ClusterConditions::get_cleaning_free_fraction() const {
  const double free_fraction =
      ClusterSpace{space_.used_bytes, evenly_available_bytes_}.get_free_fraction();
  if (!is_view_stale_ || space_.used_bytes == 0) {
    return free_fraction;
  }
  const uint64_t headroom_bytes = subtract_saturating(live_limit_, used_bytes_);
  return std::min(free_fraction, static_cast<double>(headroom_bytes) /
                                     static_cast<double>(space_.get_total_bytes()));
}

// The nodes of a host return one by one, so a node keeps its value until it is up itself.
void ClusterConditions::record_failed_hosts(const HashMap<NodeId, StorageNode>& nodes) {
  HashMap<HostDomain, uint64_t> bytes_by_host;
  std::vector<NodeId> failed_nodes;
  for (const NodeId id : absent_.nodes) {
    if (const Node& node = nodes_.at(id);
        node.state == proto::NODE_STATE_ACTIVE &&
        !hosts_by_class_[proto::SPACE_CLASS_USER].contains(node.host)) {
      bytes_by_host[node.host] += nodes.at(id).info.space().used_bytes();
      failed_nodes.push_back(id);
    }
  }
  for (const NodeId id : failed_nodes) {
    Node& node = nodes_.at(id);
    node.failed_host_bytes = bytes_by_host.at(node.host);
  }
}

void ClusterConditions::record_surplus_nodes(const HashMap<NodeId, StorageNode>& nodes,
                                             const HostSpaces& hosts) {
  surplus_nodes_.clear();
  const HashSet<std::string> racks = hosts.find_surplus_racks();
  if (racks.empty()) {
    return;
  }
  for (const auto& [id, storage_node] : nodes) {
    if (racks.contains(storage_node.info.rack()) && nodes_.at(id).is_healthy()) {
      surplus_nodes_.push_back(id);
    }
  }
  std::ranges::sort(surplus_nodes_);
}

void ClusterConditions::record_unknown_node(NodeId id) {
  Node& node = nodes_[id];
  node = {.down_time = node.down_time.value_or(get_time()),
          .host = HostDomain(get_host_id(id).value)};
}

ClusterConditions::Node ClusterConditions::get_node(NodeId node) const {
  const auto position = nodes_.find(node);
  return position == nodes_.end() ? Node() : position->second;
}

}  // namespace caldera
