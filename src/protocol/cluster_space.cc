#include "protocol/cluster_space.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/assert.h"

namespace caldera {
namespace {

bool is_present(const proto::StorageNodeInfo& info) {
  return info.state() == proto::NODE_STATE_ACTIVE && info.is_up();
}

enum class RackLimit : uint8_t { kIgnored, kKept };

struct StripeFill {
  uint64_t byte_count = 0;
  std::vector<uint32_t> surplus_rack_indexes;  // Ascending. Each takes 3 fragments of a stripe.
};

// Returns how many of the bytes that `get_bytes` returns for `hosts` stripes of `width` fragments
// can fill. One fragment of every stripe is a share. A host with more than a share, or a rack with
// more than 3, does not fill up, and the others divide the remaining fragments. That lowers the
// share, so each pass finds more such hosts or racks, and at most `width` passes run.
StripeFill fill_with_stripes(const auto& hosts, auto get_bytes, RackLimit rack_limit,
                             uint64_t width = kFragmentCount) {
  struct Rack {
    uint64_t surplus_host_count = 0;
    uint64_t other_bytes = 0;
  };
  uint64_t remaining_bytes = 0;
  uint32_t rack_count = 0;
  for (const auto& host : hosts) {
    remaining_bytes += std::invoke(get_bytes, host);
    rack_count = std::max(rack_count, host.rack_index + 1);
  }
  StripeFill fill;
  for (uint64_t remaining_count = width; remaining_bytes > 0;) {
    std::vector<Rack> racks(rack_count);
    for (const auto& host : hosts) {
      const uint64_t host_bytes = std::invoke(get_bytes, host);
      const bool has_surplus = host_bytes * remaining_count > remaining_bytes;
      racks[host.rack_index].surplus_host_count += has_surplus ? 1 : 0;
      racks[host.rack_index].other_bytes += has_surplus ? 0 : host_bytes;
    }
    uint64_t fixed_count = 0;
    uint64_t other_bytes = 0;
    fill.surplus_rack_indexes.clear();
    for (uint32_t index = 0; index < rack_count; ++index) {
      const Rack& rack = racks[index];
      if (rack_limit == RackLimit::kKept &&
          (rack.surplus_host_count > kParityFragmentCount ||
           rack.other_bytes * remaining_count >
               (kParityFragmentCount - rack.surplus_host_count) * remaining_bytes)) {
        fixed_count += kParityFragmentCount;
        fill.surplus_rack_indexes.push_back(index);
      } else {
        fixed_count += rack.surplus_host_count;
        other_bytes += rack.other_bytes;
      }
    }
    CALDERA_ASSERT(fixed_count < width);
    if (width - fixed_count == remaining_count) {
      fill.byte_count = remaining_bytes * width / remaining_count;
      break;
    }
    remaining_count = width - fixed_count;
    remaining_bytes = other_bytes;
  }
  return fill;
}

// Returns the limit that `hosts` impose if `provisional_count` others exist. Each stripe takes 8 of
// them while 8 have space, and then all that remain.
template <typename Host>
uint64_t compute_provisional_limit(std::vector<Host> hosts, size_t provisional_count) {
  if (provisional_count <= kParityFragmentCount || provisional_count >= kFragmentCount) {
    return UINT64_MAX;
  }
  const size_t required_count = kFragmentCount - provisional_count;
  std::ranges::sort(hosts, std::greater(), &Host::available_bytes);
  const StripeFill fill =
      fill_with_stripes(hosts, &Host::available_bytes, RackLimit::kIgnored, kDataFragmentCount);
  return kFragmentCount *
         std::max(fill.byte_count / kDataFragmentCount,
                  hosts.size() < required_count ? 0 : hosts[required_count - 1].available_bytes);
}

// A node that has not reported its space counts with the size of the largest one.
double compute_absent_fraction(const HashMap<NodeId, StorageNode>& nodes,
                               std::span<const NodeId> absent_nodes) {
  HashMap<std::string_view, NodeId> absent_disks;  // One for each name.
  for (const NodeId id : absent_nodes) {
    if (const auto& info = nodes.at(id).info; info.state() != proto::NODE_STATE_RETIRED) {
      absent_disks[info.name()] = id;
    }
  }
  if (absent_disks.empty()) {
    return 0;
  }
  uint64_t max_disk_bytes = 1;
  for (const auto& [id, node] : nodes) {
    max_disk_bytes = std::max(max_disk_bytes, node.info.space().capacity_bytes());
  }
  HostSpaces hosts;
  proto::NodeSpace space;
  const auto add_disk = [&](NodeId id, const proto::StorageNodeInfo& info) {
    const uint64_t disk_bytes = info.space().capacity_bytes();
    space.set_capacity_bytes(disk_bytes > 0 ? disk_bytes : max_disk_bytes);
    space.set_user_available_bytes(space.capacity_bytes());
    hosts.add_node(get_host_domain(id, info), {}, space);
  };
  for (const auto& [id, node] : nodes) {
    if (is_present(node.info)) {
      add_disk(id, node.info);
    }
  }
  const auto present_bytes = static_cast<double>(hosts.compute_balanced_capacity());
  for (const auto& [name, id] : absent_disks) {
    add_disk(id, nodes.at(id).info);
  }
  return 1 - present_bytes / std::max(static_cast<double>(hosts.compute_balanced_capacity()), 1.0);
}

}  // namespace

void HostSpaces::add_node(HostDomain host, const std::string& rack, const proto::NodeSpace& space) {
  if (space.capacity_bytes() == 0) {
    return;
  }
  const auto [position, is_new] = hosts_.try_emplace(host);
  Host& sum = position->second;
  if (is_new) {
    sum.rack_index = rack_indexes_.try_emplace(rack, rack_indexes_.size()).first->second;
  }
  sum.used_bytes += space.used_bytes();
  sum.available_bytes += space.user_available_bytes();
}

void HostSpaces::add_node(const proto::StorageNodeInfo& info) {
  add_node(get_host_domain(NodeId(info.id()), info), info.rack(), info.space());
}

void HostSpaces::add_provisional_node(const proto::StorageNodeInfo& info) {
  add_node(info);
  if (const auto host = hosts_.find(get_host_domain(NodeId(info.id()), info));
      host != hosts_.end()) {
    host->second.provisional_bytes += info.space().user_available_bytes();
  }
}

std::vector<HostSpaces::Host> HostSpaces::list_hosts() const {
  const auto hosts = std::views::values(hosts_);
  return {hosts.begin(), hosts.end()};
}

// The last sum of the live bytes may precede a deletion, so the used bytes bound it.
bool HostSpaces::can_keep_rack_limit(std::span<const Host> hosts) const {
  uint64_t data_bytes = 0;
  for (const Host& host : hosts) {
    data_bytes += host.used_bytes;
  }
  data_bytes = raw_live_bytes_ == 0 ? data_bytes : std::min(data_bytes, raw_live_bytes_);
  const uint64_t capacity_bytes =
      fill_with_stripes(hosts, &Host::get_total_bytes, RackLimit::kKept).byte_count;
  return capacity_bytes > 0 && has_working_space(data_bytes, capacity_bytes);
}

ClusterSpace HostSpaces::measure_space(size_t failure_count) const {
  std::vector<Host> hosts = list_hosts();
  const auto first_survivor = hosts.begin() + std::min(failure_count, hosts.size());
  std::ranges::partial_sort(hosts, first_survivor, std::greater(), &Host::available_bytes);
  hosts.erase(hosts.begin(), first_survivor);
  ClusterSpace space;
  for (const Host& host : hosts) {
    space.used_bytes += host.used_bytes;
  }
  const RackLimit rack_limit = can_keep_rack_limit(hosts) ? RackLimit::kKept : RackLimit::kIgnored;
  space.available_bytes = fill_with_stripes(hosts, &Host::available_bytes, rack_limit).byte_count;
  const size_t provisional_count = std::erase_if(hosts, [](const Host& host) {
    return host.available_bytes > 0 && host.provisional_bytes == host.available_bytes;
  });
  space.available_bytes = std::min(space.available_bytes,
                                   compute_provisional_limit(std::move(hosts), provisional_count));
  return space;
}

bool HostSpaces::has_unequal_racks() const {
  const StripeFill fill = fill_with_stripes(list_hosts(), &Host::get_total_bytes, RackLimit::kKept);
  return fill.byte_count > 0 && !fill.surplus_rack_indexes.empty();
}

bool HostSpaces::has_space_for_stripe() const {
  return fill_with_stripes(list_hosts(), &Host::available_bytes, RackLimit::kIgnored).byte_count >
         0;
}

HashSet<std::string> HostSpaces::find_surplus_racks() const {
  const std::vector<Host> hosts = list_hosts();
  const StripeFill fill = fill_with_stripes(hosts, &Host::available_bytes, RackLimit::kKept);
  HashSet<std::string> racks;
  if (!fill.surplus_rack_indexes.empty() && can_keep_rack_limit(hosts)) {
    for (const auto& [rack, index] : rack_indexes_) {
      if (std::ranges::binary_search(fill.surplus_rack_indexes, index)) {
        racks.insert(rack);
      }
    }
  }
  return racks;
}

uint64_t HostSpaces::compute_balanced_capacity(size_t failure_count) const {
  std::vector<Host> hosts = list_hosts();
  for (; failure_count > 0 && !hosts.empty(); --failure_count) {
    hosts.erase(std::ranges::max_element(hosts, {}, &Host::get_total_bytes));
  }
  return fill_with_stripes(hosts, &Host::get_total_bytes, RackLimit::kIgnored).byte_count;
}

uint64_t HostSpaces::compute_rack_tolerant_capacity() const {
  return fill_with_stripes(list_hosts(), &Host::get_total_bytes, RackLimit::kKept).byte_count;
}

HostSpaces collect_present_hosts(const HashMap<NodeId, StorageNode>& nodes, uint64_t live_bytes) {
  HostSpaces hosts(live_bytes);
  for (const auto& [id, node] : nodes) {
    if (is_present(node.info)) {
      hosts.add_node(get_host_domain(id, node.info), node.info.rack(), node.info.space());
    }
  }
  return hosts;
}

ClusterSpace measure_cluster_space(const ClusterClient& cluster) {
  const HostSpaces hosts =
      collect_present_hosts(cluster.get_storage_nodes(), cluster.get_min_live_bytes());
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
    hosts.add_node(host, {}, space);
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
  for (const auto& [id, node] : nodes) {
    if (!is_present(node.info) && !present_names.contains(node.info.name())) {
      absent.nodes.push_back(id);
    }
  }
  std::ranges::sort(absent.nodes);
  absent.fraction = compute_absent_fraction(nodes, absent.nodes);
  return absent;
}

}  // namespace caldera
