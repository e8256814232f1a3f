#include "protocol/node_usage.h"

namespace caldera {

NodeUsage::NodeUsage(std::span<const proto::ShardStatistics> shards) {
  for (const proto::ShardStatistics& shard : shards) {
    for (const proto::ShardStatistics::NodeReferences& references : shard.nodes()) {
      fragment_counts_[NodeId(references.node())] += references.fragment_count();
    }
    for (const uint32_t node : shard.source_nodes()) {
      source_nodes_.emplace(node);
    }
  }
}

uint64_t NodeUsage::get_fragment_count(NodeId node) const {
  const auto position = fragment_counts_.find(node);
  return position == fragment_counts_.end() ? 0 : position->second;
}

}  // namespace caldera
