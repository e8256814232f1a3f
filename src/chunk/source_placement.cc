#include "chunk/source_placement.h"

#include <algorithm>
#include <tuple>

#include "chunk/failure_domain_map.h"
#include "chunk/fragment_mask.h"

namespace caldera {

bool has_same_name(const ClusterClient& cluster, NodeId left, NodeId right) {
  const StorageNode* const left_node = cluster.find_storage_node(left);
  const StorageNode* const right_node = cluster.find_storage_node(right);
  return left_node != nullptr && right_node != nullptr &&
         left_node->info.name() == right_node->info.name();
}

bool needs_source_fragment(const ClusterClient& cluster, const Chunk& source, uint32_t index,
                           NodeId destination) {
  const StorageNode* const node = cluster.find_storage_node(source.placement[index]);
  const bool is_available =
      node != nullptr && node->info.is_up() && !has_fragment(source.missing_fragments, index);
  return !is_available && !has_same_name(cluster, source.placement[index], destination);
}

std::optional<NodeId> choose_source_node(const ClusterClient& cluster, const NodeSelector& nodes,
                                         const Chunk& source, std::span<const NodeId> excluded) {
  std::vector<std::tuple<int64_t, uint64_t, NodeId>> candidates;
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    if (node.info.substitution_time() == 0 && is_move_destination(node.info) &&
        std::ranges::count(excluded, id) == 0) {
      const int64_t penalty =
          nodes.is_suspect(id) ? kFragmentCount
                               : std::ranges::count(source.placement, get_host_id(id), get_host_id);
      candidates.emplace_back(-penalty, node.info.space().user_available_bytes(), id);
    }
  }
  if (candidates.empty()) {
    return std::nullopt;
  }
  return std::get<NodeId>(std::ranges::max(candidates));
}

}  // namespace caldera
