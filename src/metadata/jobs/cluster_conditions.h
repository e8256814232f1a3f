#pragma once

#include <optional>

#include "chunk/failure_domain_map.h"
#include "protocol/cluster_client.h"

namespace caldera {

// What scheduling needs to know of the storage nodes, from samples of the cluster view.
class ClusterConditions {
 public:
  struct Node {
    proto::NodeState state = proto::NODE_STATE_ACTIVE;
    std::optional<Instant> down_time;  // The first of the consecutive samples in which it was down.
    bool is_in_maintenance = false;
    HostDomain host;

    bool is_healthy() const { return state == proto::NODE_STATE_ACTIVE && !down_time; }
  };

  void record_sample(const HashMap<NodeId, StorageNode>& nodes, size_t shard_count);

  // A node that is newer than the view counts as healthy.
  Node get_node(NodeId node) const;

  const FailureDomainMap& get_domains() const { return domains_; }

  // The hosts that have a healthy node.
  const HashSet<HostDomain>& get_healthy_hosts() const { return healthy_hosts_; }

  // The free share of the space that user writes may fill, in [0, 1].
  double get_free_fraction() const { return free_fraction_; }

  // The blocks that user writes may still fill.
  uint64_t get_available_block_count() const { return available_block_count_; }

  // The blocks that one shard's compactions may write at once, reserves included.
  uint64_t get_relocation_capacity() const { return relocation_capacity_; }

 private:
  void record_space(std::span<const proto::NodeSpace* const> spaces, size_t shard_count);

  HashMap<NodeId, Node> nodes_;
  FailureDomainMap domains_;
  HashSet<HostDomain> healthy_hosts_;
  double free_fraction_ = 1;
  uint64_t available_block_count_ = 0;
  uint64_t relocation_capacity_ = 0;
};

}  // namespace caldera
