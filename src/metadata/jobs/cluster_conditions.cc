#include "metadata/jobs/cluster_conditions.h"

#include <algorithm>
#include <functional>

#include "protocol/geometry.h"

namespace caldera {
namespace {

// A job frees its victims only when it ends. This share keeps the copies within the nodes' reserve
// for reclamation while free space is short, so that they do not take what writes need.
constexpr double kRelocationShareOfFreeSpace = 0.125;

uint64_t get_free_bytes(const proto::NodeSpace* space) {
  return space->capacity_bytes() - std::min(space->used_bytes(), space->capacity_bytes());
}

double compute_free_fraction(uint64_t available_bytes, uint64_t used_bytes) {
  return static_cast<double>(available_bytes) /
         static_cast<double>(std::max<uint64_t>(available_bytes + used_bytes, 1));
}

}  // namespace

void ClusterConditions::record_sample(const HashMap<NodeId, StorageNode>& nodes,
                                      size_t shard_count) {
  healthy_hosts_.clear();
  std::vector<const proto::NodeSpace*> spaces;
  for (const auto& [id, storage_node] : nodes) {
    Node& node = nodes_[id];
    node.state = storage_node.info.state();
    node.is_in_maintenance = storage_node.info.maintenance_end_time() != 0;
    if (storage_node.info.is_up()) {
      node.down_time.reset();
    } else if (!node.down_time) {
      node.down_time = get_time();
    }
    if (node.is_healthy()) {
      healthy_hosts_.insert(get_host_id(id));
      spaces.push_back(&storage_node.info.space());
    }
  }
  record_space(std::move(spaces), shard_count);
}

void ClusterConditions::record_space(std::vector<const proto::NodeSpace*> spaces,
                                     size_t shard_count) {
  if (healthy_hosts_.size() < kFragmentCount) {
    available_block_count_ = relocation_capacity_ = 0;
    return;
  }
  // A chunk needs 11 nodes, so no node's space counts beyond that of the one in 11th position.
  const auto limiting = spaces.begin() + (kFragmentCount - 1);
  std::ranges::nth_element(spaces, limiting, std::greater(), get_free_bytes);
  uint64_t free_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t used_bytes = 0;
  for (const proto::NodeSpace* const space : spaces) {
    free_bytes += std::min(get_free_bytes(space), get_free_bytes(*limiting));
    available_bytes += std::min(space->user_available_bytes(), (*limiting)->user_available_bytes());
    used_bytes += space->used_bytes();
  }
  free_fraction_ = compute_free_fraction(available_bytes, used_bytes);
  available_block_count_ = available_bytes / kFragmentCount * kDataFragmentCount / kBlockSize;
  const uint64_t free_block_count = free_bytes / kFragmentCount * kDataFragmentCount / kBlockSize;
  relocation_capacity_ =
      static_cast<uint64_t>(static_cast<double>(free_block_count) * kRelocationShareOfFreeSpace) /
      std::max<size_t>(shard_count, 1);
}

ClusterConditions::Node ClusterConditions::get_node(NodeId node) const {
  const auto position = nodes_.find(node);
  return position == nodes_.end() ? Node() : position->second;
}

}  // namespace caldera
