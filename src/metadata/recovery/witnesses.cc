#include "metadata/recovery/witnesses.h"

#include <algorithm>
#include <tuple>

#include "base/checksum.h"

namespace caldera {
namespace {

// The multiplication breaks the linearity of the checksum, so that groups rank nodes independently.
uint32_t compute_rank(ShardId group, NodeId node) {
  const uint64_t key = (uint64_t{group.value} << 32 | node.value) * 0x9e3779b97f4a7c15;
  return compute_checksum(std::as_bytes(std::span(&key, 1)));
}

std::vector<NodeId> select_by_rank(ShardId group, const HashMap<NodeId, StorageNode>& nodes,
                                   bool prefers_running_nodes) {
  std::vector<std::tuple<bool, uint32_t, NodeId>> candidates;
  for (const auto& [id, node] : nodes) {
    if (node.info.state() != proto::NODE_STATE_RETIRED) {
      // A disk that has been replaced is draining, and not expected to return.
      const bool may_be_replaced =
          prefers_running_nodes || node.info.state() == proto::NODE_STATE_DRAINING;
      candidates.emplace_back(may_be_replaced && !node.info.is_up(), compute_rank(group, id), id);
    }
  }
  std::ranges::sort(candidates);
  std::vector<NodeId> witnesses;
  for (const auto& [is_down, rank, id] : candidates) {
    if (witnesses.size() < kWitnessCount &&
        std::ranges::count(witnesses, get_host_id(id), get_host_id) == 0) {
      witnesses.push_back(id);
    }
  }
  return witnesses;
}

}  // namespace

std::vector<NodeId> select_witnesses(ShardId group, const HashMap<NodeId, StorageNode>& nodes) {
  return select_by_rank(group, nodes, /*prefers_running_nodes=*/true);
}

std::vector<NodeId> select_fixed_witnesses(ShardId group,
                                           const HashMap<NodeId, StorageNode>& nodes) {
  return select_by_rank(group, nodes, /*prefers_running_nodes=*/false);
}

std::vector<NodeId> list_awaited_witnesses(ShardId group, const HashMap<NodeId, StorageNode>& nodes,
                                           const std::set<NodeId>& confirming_nodes) {
  std::vector<NodeId> silent_nodes = select_fixed_witnesses(group, nodes);
  std::erase_if(silent_nodes, [&](NodeId node) { return confirming_nodes.contains(node); });
  if (silent_nodes.size() <= kWitnessCount - kMinInformedWitnessCount) {
    silent_nodes.clear();
  }
  return silent_nodes;
}

}  // namespace caldera
