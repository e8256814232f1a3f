#pragma once

#include <boost/container/small_vector.hpp>

#include "protocol/failure_domain.h"

namespace caldera {

// A node and its failure domains.
struct NodeLocation {
  NodeId node;
  uint32_t rack_index = 0;
  HostDomain host{get_host_id(node).value};

  friend bool operator==(const NodeLocation&, const NodeLocation&) = default;
};

// Accumulates up to `target_size` nodes on distinct hosts.
class SpreadSelection {
 public:
  using NodeList = boost::container::small_vector<NodeLocation, 16>;

  explicit SpreadSelection(size_t target_size) : target_size_(target_size) {}

  void add_unchecked(NodeLocation location) { nodes_.push_back(location); }

  // Adds `location` unless the selection is complete, has its host, or has `rack_limit` nodes of
  // its rack.
  void try_add(NodeLocation location, size_t rack_limit) {
    if (is_complete()) {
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

  bool is_complete() const { return nodes_.size() == target_size_; }
  const NodeList& get_nodes() const { return nodes_; }

 private:
  size_t target_size_;
  NodeList nodes_;
};

}  // namespace caldera
