#include "protocol/cluster_space.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace caldera {
namespace {

bool is_present(const proto::StorageNodeInfo& info) {
  return info.state() == proto::NODE_STATE_ACTIVE && info.is_up();
}

// Returns how many of `host_bytes` stripes of `width` fragments can fill.
uint64_t compute_stripe_capacity(std::vector<uint64_t> host_bytes, size_t width = kFragmentCount) {
  if (host_bytes.size() < width) {
    return 0;
  }
  std::ranges::partial_sort(host_bytes, host_bytes.begin() + width, std::greater());
  uint64_t remaining_bytes = std::reduce(host_bytes.begin(), host_bytes.end());
  uint64_t remaining_fragment_count = width;
  // A host with more than its share takes one fragment of every stripe, and does not fill up.
  for (auto host = host_bytes.begin(); *host * remaining_fragment_count > remaining_bytes; ++host) {
    remaining_bytes -= *host;
    --remaining_fragment_count;
  }
  return remaining_bytes * width / remaining_fragment_count;
}

// Returns the limit that the hosts with `host_bytes` impose if `provisional_count` others exist.
// Each stripe takes 8 of them while 8 have space, and then all that remain.
uint64_t compute_provisional_limit(std::vector<uint64_t> host_bytes, size_t provisional_count) {
  if (provisional_count <= kParityFragmentCount || provisional_count >= kFragmentCount) {
    return UINT64_MAX;
  }
  const size_t required_count = kFragmentCount - provisional_count;
  std::ranges::sort(host_bytes, std::greater());
  return kFragmentCount *
         std::max(compute_stripe_capacity(host_bytes, kDataFragmentCount) / kDataFragmentCount,
                  host_bytes.size() < required_count ? 0 : host_bytes[required_count - 1]);
}

}  // namespace

void HostSpaces::add_node(HostDomain host, const proto::NodeSpace& space) {
  if (space.capacity_bytes() > 0) {
    ClusterSpace& sum = hosts_[host];
    sum.used_bytes += space.used_bytes();
    sum.available_bytes += space.user_available_bytes();
  }
}

void HostSpaces::add_node(HostDomain host, const proto::NodeSpace& space, const std::string& rack) {
  add_node(host, space);
  if (hosts_.contains(host)) {
    racks_.try_emplace(host, rack);
  }
}

void HostSpaces::add_provisional_node(HostDomain host, const proto::NodeSpace& space) {
  add_node(host, space);
  provisional_bytes_[host] += space.user_available_bytes();
}

ClusterSpace HostSpaces::measure_space(size_t failure_count) const {
  std::vector<std::pair<HostDomain, ClusterSpace>> hosts(hosts_.begin(), hosts_.end());
  const auto survivors = hosts.begin() + std::min(failure_count, hosts.size());
  std::ranges::partial_sort(hosts, survivors, std::greater(),
                            [](const auto& entry) { return entry.second.available_bytes; });
  uint64_t used_bytes = 0;
  std::vector<uint64_t> available_bytes;
  std::vector<uint64_t> preferred_bytes;  // Without the provisional hosts.
  for (const auto& [id, host] : std::span(survivors, hosts.end())) {
    used_bytes += host.used_bytes;
    available_bytes.push_back(host.available_bytes);
    const auto provisional = provisional_bytes_.find(id);
    if (provisional == provisional_bytes_.end() || host.available_bytes == 0 ||
        provisional->second < host.available_bytes) {
      preferred_bytes.push_back(host.available_bytes);
    }
  }
  const size_t provisional_count = available_bytes.size() - preferred_bytes.size();
  return {used_bytes,
          std::min(compute_stripe_capacity(std::move(available_bytes)),
                   compute_provisional_limit(std::move(preferred_bytes), provisional_count))};
}

uint64_t HostSpaces::compute_balanced_capacity(size_t failure_count) const {
  std::vector<uint64_t> total_bytes;
  for (const auto& [id, host] : hosts_) {
    total_bytes.push_back(host.get_total_bytes());
  }
  for (; failure_count > 0 && !total_bytes.empty(); --failure_count) {
    total_bytes.erase(std::ranges::max_element(total_bytes));
  }
  return compute_stripe_capacity(std::move(total_bytes));
}

// If one fragment of every stripe takes `share_bytes`, a host holds at most one share, and a
// rack 3. The fraction of the 11 shares that fits never rises with `share_bytes`.
uint64_t HostSpaces::compute_rack_tolerant_capacity() const {
  const auto can_hold_shares = [&](uint64_t share_bytes) {
    HashMap<std::string_view, uint64_t> bytes_by_rack;
    for (const auto& [host, rack] : racks_) {
      bytes_by_rack[rack] += std::min(hosts_.at(host).get_total_bytes(), share_bytes);
    }
    uint64_t total_bytes = 0;
    for (const auto& [rack, rack_bytes] : bytes_by_rack) {
      total_bytes += std::min(rack_bytes, kParityFragmentCount * share_bytes);
    }
    return total_bytes >= kFragmentCount * share_bytes;
  };
  const auto shares =
      std::views::iota(uint64_t{0}, compute_balanced_capacity() / kFragmentCount + 1);
  return kFragmentCount * *std::ranges::prev(std::ranges::partition_point(shares, can_hold_shares));
}

ClusterSpace measure_cluster_space(const HashMap<NodeId, StorageNode>& nodes) {
  HostSpaces hosts;
  for (const auto& [id, node] : nodes) {
    if (is_present(node.info)) {
      hosts.add_node(get_host_domain(id, node.info), node.info.space());
    }
  }
  return hosts.get_host_count() < kFragmentCount ? ClusterSpace() : hosts.measure_space();
}

void NominalCapacityBuilder::add_node(const proto::StorageNodeInfo& info) {
  if (info.state() == proto::NODE_STATE_ACTIVE) {
    disks_.emplace_back(get_host_domain(NodeId(info.id()), info), info.space().capacity_bytes());
  }
}

// A node that has been down since the metadata nodes started counts with the mean size.
NominalCapacity NominalCapacityBuilder::build() const {
  uint64_t known_bytes = 0;
  size_t known_count = 0;
  for (const auto& [host, disk_bytes] : disks_) {
    known_bytes += disk_bytes;
    known_count += disk_bytes > 0 ? 1 : 0;
  }
  NominalCapacity capacity;
  capacity.mean_disk_bytes = known_bytes / std::max<size_t>(known_count, 1);
  HostSpaces hosts;
  proto::NodeSpace space;
  for (const auto& [host, disk_bytes] : disks_) {
    space.set_capacity_bytes(disk_bytes > 0 ? disk_bytes : capacity.mean_disk_bytes);
    space.set_user_available_bytes(estimate_user_capacity(space.capacity_bytes()));
    hosts.add_node(host, space);
    capacity.disk_bytes += space.capacity_bytes();
  }
  for (size_t count = 0;
       count <= kParityFragmentCount && count + kFragmentCount <= hosts.get_host_count(); ++count) {
    capacity.bytes_by_failure_count.push_back(hosts.compute_balanced_capacity(count));
  }
  return capacity;
}

uint64_t find_live_limit(const HashMap<NodeId, StorageNode>& nodes) {
  NominalCapacityBuilder builder;
  for (const auto& [id, node] : nodes) {
    builder.add_node(node.info);
  }
  return compute_live_limit(builder.build());
}

AbsentNodes find_absent_nodes(const HashMap<NodeId, StorageNode>& nodes) {
  HashSet<std::string_view> present_names;
  for (const auto& [id, node] : nodes) {
    if (is_present(node.info)) {
      present_names.insert(node.info.name());
    }
  }
  AbsentNodes absent;
  HashSet<std::string_view> unretired_names;
  for (const auto& [id, node] : nodes) {
    if (!is_present(node.info) && !present_names.contains(node.info.name())) {
      absent.nodes.push_back(id);
      if (node.info.state() != proto::NODE_STATE_RETIRED) {
        unretired_names.insert(node.info.name());
      }
    }
  }
  std::ranges::sort(absent.nodes);
  absent.fraction = static_cast<double>(unretired_names.size()) /
                    std::max<size_t>(unretired_names.size() + present_names.size(), 1);
  return absent;
}

}  // namespace caldera
