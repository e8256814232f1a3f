#pragma once

#include <map>
#include <set>
#include <span>

#include "protocol/identifiers.h"
#include "protocol/volume.pb.h"

namespace caldera {

// What the shards need from each storage disk.
class NodeUsage {
 public:
  explicit NodeUsage(std::span<const proto::ShardStatistics> shards);

  // Counts the fragments that maps reference.
  uint64_t get_fragment_count(NodeId node) const;

  bool has_retained_sources(NodeId node) const { return source_nodes_.contains(node); }

  // Whether the disk has referenced fragments or retained sources.
  bool is_needed(NodeId node) const {
    return fragment_counts_.contains(node) || has_retained_sources(node);
  }

 private:
  std::map<NodeId, uint64_t> fragment_counts_;
  std::set<NodeId> source_nodes_;
};

}  // namespace caldera
