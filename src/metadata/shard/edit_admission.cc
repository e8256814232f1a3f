#include "metadata/shard/edit_admission.h"

#include <fmt/ranges.h>

#include <set>

#include "chunk/fragment_mask.h"

namespace caldera {

Status check_down_nodes(const ClusterClient& cluster, std::span<const NewFragments> chunks,
                        std::string_view verified_down_nodes) {
  std::set<NodeId> down_nodes;
  for (const auto& [chunk, fragments] : chunks) {
    for (const uint32_t index : list_fragments(fragments)) {
      if (const StorageNode* const node = cluster.find_storage_node(chunk.placement[index]);
          node != nullptr && !node->info.is_up()) {
        down_nodes.insert(chunk.placement[index]);
      }
    }
  }
  const std::string list = fmt::format("{}", fmt::join(down_nodes, ","));
  if (list.empty() || list == verified_down_nodes) {
    return {};
  }
  return std::unexpected(
      Error{ErrorCode::kBusy,
            fmt::format("the edit adds fragments on nodes that are down: nodes={}", list), list});
}

}  // namespace caldera
