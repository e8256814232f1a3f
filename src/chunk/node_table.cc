#include "chunk/node_table.h"

#include <algorithm>
#include <map>

namespace caldera {
namespace {

// The view lags a node by up to a heartbeat interval plus a refresh interval.
constexpr Duration kReportLifetime = 2s;
constexpr Duration kRejectionLifetime = 250ms;

std::map<NodeId, const proto::StorageNodeInfo*> list_active_nodes(const ClusterClient& cluster) {
  std::map<NodeId, const proto::StorageNodeInfo*> nodes;
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    if (node.info.state() == proto::NODE_STATE_ACTIVE) {
      nodes.emplace(id, &node.info);
    }
  }
  return nodes;
}

}  // namespace

uint64_t NodeTable::Node::get_free_bytes() const {
  return space.capacity_bytes() - std::min(space.used_bytes(), space.capacity_bytes());
}

double NodeTable::Node::get_free_fraction() const {
  return static_cast<double>(get_free_bytes()) / std::max<uint64_t>(space.capacity_bytes(), 1);
}

bool NodeTable::Node::has_space(proto::SpaceClass space_class, Instant now) const {
  if (now < rejection_expiry && space_class <= rejected_class) {
    return false;
  }
  const uint64_t available_bytes =
      space_class == proto::SPACE_CLASS_USER ? space.user_available_bytes() : get_free_bytes();
  return available_bytes > 0 || space.capacity_bytes() == 0;
}

void NodeTable::update(const ClusterClient& cluster) {
  if (std::exchange(view_count_, cluster.get_view_count()) == cluster.get_view_count()) {
    return;
  }
  const Instant now = get_time();
  HashMap<NodeId, Node> previous_nodes = std::exchange(nodes_, {});
  std::map<std::string_view, uint32_t> rack_indexes;
  std::vector<CopysetMember> members;
  available_bytes_ = used_bytes_ = 0;
  for (const auto& [id, info] : list_active_nodes(cluster)) {
    Node& node = nodes_[id] = std::move(previous_nodes[id]);
    node.location = {id, rack_indexes.emplace(info->rack(), rack_indexes.size()).first->second};
    node.is_up = info->is_up();
    if (now >= node.report_expiry && info->space().capacity_bytes() > 0) {
      node.space = info->space();
    }
    adjust_totals(node, 1);
    members.push_back({node.location, node.space.capacity_bytes()});
  }
  rack_count_ = rack_indexes.size();
  if (members != members_) {
    members_ = std::move(members);
    copysets_ = derive_copysets(members_);
  }
}

void NodeTable::record_space(NodeId node, const proto::NodeSpace& space) {
  const auto position = nodes_.find(node);
  if (position != nodes_.end() && space.capacity_bytes() > 0) {
    adjust_totals(position->second, -1);
    position->second.space = space;
    adjust_totals(position->second, 1);
    position->second.report_expiry = get_time() + kReportLifetime;
  }
}

void NodeTable::record_rejection(NodeId node, proto::SpaceClass space_class) {
  if (const auto position = nodes_.find(node); position != nodes_.end()) {
    position->second.rejected_class = space_class;
    position->second.rejection_expiry = get_time() + kRejectionLifetime;
  }
}

double NodeTable::get_free_space_fraction() const {
  const uint64_t total_bytes = available_bytes_ + used_bytes_;
  return total_bytes == 0 ? 1 : static_cast<double>(available_bytes_) / total_bytes;
}

void NodeTable::adjust_totals(const Node& node, int sign) {
  if (node.is_up) {
    available_bytes_ += sign * node.space.user_available_bytes();
    used_bytes_ += sign * node.space.used_bytes();
  }
}

}  // namespace caldera
