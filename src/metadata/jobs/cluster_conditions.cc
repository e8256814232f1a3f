#include "metadata/jobs/cluster_conditions.h"

#include <algorithm>

#include "protocol/geometry.h"
#include "protocol/space_balance.h"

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
  domains_.update(nodes);
  healthy_hosts_.clear();
  std::vector<const proto::NodeSpace*> spaces;
  for (const auto& [id, storage_node] : nodes) {
    Node& node = nodes_[id];
    node.state = storage_node.info.state();
    node.host = get_host_domain(id, storage_node.info);
    node.is_in_maintenance = storage_node.info.maintenance_end_time() != 0;
    if (storage_node.info.is_up()) {
      node.down_time.reset();
    } else if (!node.down_time) {
      node.down_time = get_time();
    }
    if (node.is_healthy()) {
      healthy_hosts_.insert(node.host);
      spaces.push_back(&storage_node.info.space());
    }
  }
  record_space(spaces, shard_count);
}

void ClusterConditions::record_space(std::span<const proto::NodeSpace* const> spaces,
                                     size_t shard_count) {
  if (healthy_hosts_.size() < kFragmentCount) {
    available_block_count_ = relocation_capacity_ = 0;
    return;
  }
  std::vector<uint64_t> node_free_bytes;
  std::vector<uint64_t> node_available_bytes;
  uint64_t used_bytes = 0;
  for (const proto::NodeSpace* const space : spaces) {
    node_free_bytes.push_back(get_free_bytes(space));
    node_available_bytes.push_back(space->user_available_bytes());
    used_bytes += space->used_bytes();
  }
  const uint64_t free_bytes = compute_stripe_capacity(std::move(node_free_bytes));
  const uint64_t available_bytes = compute_stripe_capacity(std::move(node_available_bytes));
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
