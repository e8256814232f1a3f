#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/hash_map.h"
#include "protocol/failure_domain.h"
#include "protocol/geometry.h"

namespace caldera {

// A node and its failure domains.
struct NodeLocation {
  NodeId node;
  uint32_t rack_index = 0;
  HostDomain host{get_host_id(node).value};
  bool counts_as_stopped = false;  // It is down or in maintenance.

  friend bool operator==(const NodeLocation&, const NodeLocation&) = default;
};

inline bool counts_as_stopped(const proto::StorageNodeInfo& info) {
  return !info.is_up() || info.maintenance_end_time() != 0;
}

// Accumulates up to `target_size` nodes on distinct hosts.
class SpreadSelection {
 public:
  using NodeList = boost::container::small_vector<NodeLocation, 16>;

  explicit SpreadSelection(size_t target_size) : target_size_(target_size) {}

  // While this is set, no node that counts as stopped is added to 3 others that do.
  void set_limits_stopped_nodes(bool is_limited) { limits_stopped_nodes_ = is_limited; }

  // Adds a node that is never exchanged, as the nodes that were added before it.
  void add_unchecked(NodeLocation location) {
    nodes_.push_back(location);
    fixed_count_ = nodes_.size();
  }

  // Adds a node that fill_by_exchange() may replace with another one of its HostId.
  void add_exchangeable(NodeLocation location) { nodes_.push_back(location); }

  // Adds `location` unless the selection is complete, has its host, or has `rack_limit` nodes of
  // its rack.
  void try_add(NodeLocation location, size_t rack_limit) {
    if (is_complete() ||
        (is_limited(location) &&
         std::ranges::count_if(nodes_, &NodeLocation::counts_as_stopped) >= kParityFragmentCount)) {
      return;
    }
    size_t rack_node_count = 0;
    for (const NodeLocation& member : nodes_) {
      // The shard compares the HostIds.
      if (member.host == location.host || get_host_id(member.node) == get_host_id(location.node)) {
        return;
      }
      rack_node_count += member.rack_index == location.rack_index ? 1 : 0;
    }
    if (rack_node_count < rack_limit) {
      nodes_.push_back(location);
    }
  }

  // Adds `candidates` in order, in one pass for each rack limit in [first_limit, last_limit].
  template <typename Candidates>
  void fill(const Candidates& candidates, size_t first_limit, size_t last_limit) {
    for (size_t rack_limit = first_limit; rack_limit <= last_limit; ++rack_limit) {
      for (const auto& candidate : candidates) {
        if (is_complete()) {
          return;
        }
        try_add(candidate.location, rack_limit);
      }
    }
  }

  // Extends the result of fill() to a maximum matching of HostIds and hosts, in any racks. A disk
  // that has moved excludes the nodes of both its hosts, so a stripe may fit only without it.
  template <typename Candidates>
  void fill_by_exchange(const Candidates& candidates) {
    const auto get_id = [](const NodeLocation& location) { return get_host_id(location.node); };
    for (const auto& candidate : candidates) {
      if (is_complete()) {
        return;
      }
      if (const HostId id = get_id(candidate.location);
          !is_limited(candidate.location) && std::ranges::count(nodes_, id, get_id) == 0) {
        HashSet<HostDomain> visited_hosts;
        try_augment(candidates, id, visited_hosts);
      }
    }
  }

  bool is_complete() const { return nodes_.size() == target_size_; }
  const NodeList& get_nodes() const { return nodes_; }

 private:
  bool is_limited(const NodeLocation& location) const {
    return limits_stopped_nodes_ && location.counts_as_stopped;
  }

  // Adds a candidate with `id`. It may displace a member whose HostId then finds another host.
  template <typename Candidates>
  bool try_augment(const Candidates& candidates, HostId id, HashSet<HostDomain>& visited_hosts) {
    for (const auto& candidate : candidates) {
      const NodeLocation& location = candidate.location;
      if (get_host_id(location.node) != id || is_limited(location) ||
          !visited_hosts.insert(location.host).second) {
        continue;
      }
      const size_t index =
          std::ranges::find(nodes_, location.host, &NodeLocation::host) - nodes_.begin();
      if (index == nodes_.size()) {
        nodes_.push_back(location);
        return true;
      }
      if (index >= fixed_count_ &&
          try_augment(candidates, get_host_id(nodes_[index].node), visited_hosts)) {
        nodes_[index] = location;
        return true;
      }
    }
    return false;
  }

  size_t target_size_;
  size_t fixed_count_ = 0;
  bool limits_stopped_nodes_ = false;
  NodeList nodes_;
};

}  // namespace caldera
