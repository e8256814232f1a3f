#include "chunk/node_table.h"

#include <algorithm>

namespace caldera {
namespace {

// The view lags a node by a heartbeat interval plus a refresh interval, and in a large cluster by
// the time until it is that node's turn.
constexpr Duration kMinReportLifetime = 2s;
constexpr Duration kRejectionLifetime = 250ms;

// A thread has this part of a node's mean available bytes in flight. The rest is for other threads.
constexpr uint64_t kWindowDivisor = 4;
constexpr uint64_t kMaxHeadroomBytes = 4 * kMiB;

// ClusterView::live_bytes may omit the writes of this period, if they are many.
constexpr Duration kLiveBytesAge = 3s;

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
  if (space_class < proto::SPACE_CLASS_USER && space.capacity_bytes() > 0) {
    return has_space_for(space_class, space);
  }
  return get_free_bytes() > 0 || space.capacity_bytes() == 0;
}

// Above the low watermark, cleaning may never make room for the large write that was rejected.
bool NodeTable::Node::is_full() const {
  const auto available_bytes = static_cast<double>(space.user_available_bytes());
  const auto capacity_bytes = static_cast<double>(space.capacity_bytes());
  return capacity_bytes > 0 &&
         available_bytes <= (space.rejects_writes() ? kLowFreeWatermark * capacity_bytes : 0);
}

bool NodeTable::Node::has_headroom(uint64_t headroom_bytes) const {
  return space.capacity_bytes() == 0 ||
         (!is_full() && space.user_available_bytes() >= headroom_bytes);
}

void NodeTable::update(const ClusterClient& cluster, std::span<const NodeId> suspects) {
  // Writes can fill a small cluster before the view shows that several nodes have failed.
  if (suspects.size() < 2 || !is_outage(1.0 * suspects.size() / (nodes_.size() + 1))) {
    suspects = {};
  }
  const bool has_new_suspects = std::exchange(suspect_count_, suspects.size()) != suspects.size();
  if (std::exchange(view_count_, cluster.get_view_count()) == cluster.get_view_count()) {
    if (has_new_suspects) {
      update_space(cluster, suspects);
    }
    return;
  }
  const Instant now = get_time();
  bool has_new_members = false;
  size_t active_count = 0;
  available_bytes_ = used_bytes_ = 0;
  for (const auto& [id, storage_node] : cluster.get_storage_nodes()) {
    const proto::StorageNodeInfo& info = storage_node.info;
    if (info.state() != proto::NODE_STATE_ACTIVE) {
      continue;
    }
    ++active_count;
    const auto [position, is_new] = nodes_.try_emplace(id);
    Node& node = position->second;
    node.is_up = info.is_up();
    node.location.counts_as_stopped = counts_as_stopped(info);
    node.is_provisional = info.is_provisional();
    if (now >= node.report_expiry && info.space().capacity_bytes() > 0) {
      node.space = info.space();
    }
    adjust_totals(node, 1);
    has_new_members |= is_new || node.rack != info.rack() ||
                       node.location.host != get_host_domain(id, info) ||
                       node.copyset_capacity_bytes != node.space.capacity_bytes();
  }
  if (has_new_members || active_count != nodes_.size() ||
      copyset_checksum_ != cluster.get_copyset_checksum()) {
    update_members(cluster);
  }
  update_live_limit(cluster);
  update_space(cluster, suspects);
}

void NodeTable::update_members(const ClusterClient& cluster) {
  boost::unordered::erase_if(nodes_, [&](const auto& entry) {
    const StorageNode* const node = cluster.find_storage_node(entry.first);
    return node == nullptr || node->info.state() != proto::NODE_STATE_ACTIVE;
  });
  HashMap<std::string, uint32_t> rack_indexes;
  std::vector<CopysetMember> members;
  for (auto& [id, node] : nodes_) {
    const proto::StorageNodeInfo& info = cluster.find_storage_node(id)->info;
    node.rack = info.rack();
    node.location = {id, rack_indexes.emplace(node.rack, rack_indexes.size()).first->second,
                     get_host_domain(id, info), counts_as_stopped(info)};
    node.copyset_capacity_bytes = node.space.capacity_bytes();
    members.push_back({node.location, node.copyset_capacity_bytes});
  }
  rack_count_ = rack_indexes.size();
  copyset_checksum_ = cluster.get_copyset_checksum();
  copysets_ = adapt_copysets(
      decode_copysets(cluster.get_copysets()).value_or(std::vector<Copyset>()), members);
  live_limit_ = find_live_limit(cluster.get_storage_nodes());
}

// The live bytes have two upper bounds: the used bytes, and their last sum plus the recent growth
// of the used bytes. Storage nodes report those with each write, so a fast load cannot overshoot.
void NodeTable::update_live_limit(const ClusterClient& cluster) {
  used_samples_.emplace_back(get_time(), used_bytes_);
  while (used_samples_.size() > 1 && used_samples_[1].first <= get_time() - kLiveBytesAge) {
    used_samples_.pop_front();
  }
  uint64_t down_bytes = 0;
  for (const auto& [id, node] : nodes_) {
    down_bytes += node.is_up ? 0 : node.space.used_bytes();
  }
  used_limit_ = subtract_saturating(live_limit_, down_bytes);
  const uint64_t live_bytes = to_raw_bytes(cluster.get_live_bytes());
  if (live_limit_ != kNoLiveLimit && live_bytes != 0 && live_bytes < live_limit_) {
    used_limit_ = std::max(used_limit_, used_samples_.front().second + live_limit_ - live_bytes);
  }
}

void NodeTable::record_space(NodeId node, const proto::NodeSpace& space) {
  const auto position = nodes_.find(node);
  if (position != nodes_.end() && space.capacity_bytes() > 0) {
    adjust_totals(position->second, -1);
    position->second.space = space;
    adjust_totals(position->second, 1);
    position->second.report_expiry =
        get_time() + kMinReportLifetime + 1s * (nodes_.size() / kSpaceUpdatesPerSecond);
  }
}

void NodeTable::record_rejection(NodeId node, proto::SpaceClass space_class) {
  if (const auto position = nodes_.find(node); position != nodes_.end()) {
    position->second.rejected_class = space_class;
    position->second.rejection_expiry = get_time() + kRejectionLifetime;
    if (space_class >= proto::SPACE_CLASS_USER) {
      proto::NodeSpace space = position->second.space;
      space.set_user_available_bytes(0);
      record_space(node, space);
    }
  }
}

HostSpaces NodeTable::measure_hosts(std::span<const NodeId> excluded) const {
  HostSpaces hosts(min_live_bytes_);
  for (const auto& [id, node] : nodes_) {
    if (node.is_up && std::ranges::count(excluded, id) == 0) {
      hosts.add_node(node.location.host, node.rack, node.space);
    }
  }
  return hosts;
}

void NodeTable::update_space(const ClusterClient& cluster, std::span<const NodeId> suspects) {
  space_ = {.live_bytes = to_raw_bytes(cluster.get_live_bytes())};
  min_live_bytes_ = cluster.get_min_live_bytes();
  uint64_t data_bytes = space_.live_bytes;
  if (data_bytes == 0) {
    for (const auto& [id, node] : nodes_) {
      data_bytes += node.space.used_bytes();
    }
  }
  const auto lacks_repair_space = [&](const HostSpaces& hosts) {
    return hosts.get_host_count() >= kFragmentCount &&
           !has_repair_space(data_bytes, hosts.compute_balanced_capacity());
  };
  has_outage_.reset();
  HostSpaces hosts = measure_hosts(suspects);
  if (!suspects.empty() && lacks_repair_space(hosts)) {
    has_outage_ = true;
  } else if (!suspects.empty()) {
    hosts = measure_hosts({});
  }
  can_keep_rack_limit_ = hosts.can_keep_rack_limit();
  surplus_bytes_ = hosts.get_host_count() < kFragmentCount
                       ? 0
                       : available_bytes_ - hosts.measure_space().available_bytes;
  if (!lacks_repair_space(hosts) || !has_outage(cluster)) {
    conservation_start_time_.reset();
    peak_available_bytes_ = 0;
    return;
  }
  space_ = get_space();
  conservation_start_time_ = conservation_start_time_.value_or(get_time());
  peak_available_bytes_ = std::max(peak_available_bytes_, space_.available_bytes);
  conserve_space(space_, peak_available_bytes_, get_time() - *conservation_start_time_);
}

ClusterSpace NodeTable::get_space() const {
  ClusterSpace space = space_;
  space.used_bytes = used_bytes_;
  space.available_bytes = subtract_saturating(available_bytes_, surplus_bytes_);
  space.is_at_live_limit = used_bytes_ >= used_limit_;
  return space;
}

bool NodeTable::is_limited_by_racks() const {
  const HostSpaces hosts = measure_hosts({});
  // Without new views, placements keep a limit that the data has outgrown.
  const bool has_outdated_limit = can_keep_rack_limit_ && !hosts.can_keep_rack_limit();
  return (has_outdated_limit || !hosts.find_surplus_racks().empty()) &&
         hosts.has_space_for_stripe();
}

uint64_t NodeTable::get_window_bytes() const {
  return get_space().available_bytes / (kWindowDivisor * std::max<size_t>(nodes_.size(), 1));
}

uint64_t NodeTable::get_headroom_bytes() const {
  return std::min(get_window_bytes(), kMaxHeadroomBytes);
}

bool NodeTable::has_outage(const ClusterClient& cluster) {
  if (!has_outage_) {
    has_outage_ = is_outage(find_absent_nodes(cluster.get_storage_nodes()).fraction);
  }
  return *has_outage_;
}

void NodeTable::adjust_totals(const Node& node, int sign) {
  if (node.is_up) {
    available_bytes_ += sign * node.space.user_available_bytes();
    used_bytes_ += sign * node.space.used_bytes();
  }
}

}  // namespace caldera
