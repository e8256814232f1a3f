#pragma once

#include <optional>

#include "protocol/cluster_client.h"

namespace caldera {

// Supplies the storage nodes to a shard's jobs. While the cluster group sends no view, it asks the
// nodes themselves for their space, at the rate at which views would update it.
class SpaceProbe {
 public:
  explicit SpaceProbe(ClusterClient& cluster) : cluster_(cluster) { tasks_.spawn(track_views()); }

  // Starts a round of calls if the view is stale and one is due.
  void refresh_space();

  bool is_view_stale() const { return probed_nodes_.has_value(); }

  // As the methods of ClusterClient.
  const HashMap<NodeId, StorageNode>& get_storage_nodes() const {
    return probed_nodes_ ? *probed_nodes_ : cluster_.get_storage_nodes();
  }
  uint64_t get_storage_change_count() const {
    return cluster_.get_storage_change_count() + change_count_;
  }

 private:
  Task<> track_views();
  Task<> run_round();

  ClusterClient& cluster_;
  Instant view_time_ = get_time();
  std::optional<HashMap<NodeId, StorageNode>> probed_nodes_;  // The stale view, with newer space.
  NodeId last_probed_node_;
  uint64_t change_count_ = 0;
  TaskScope rounds_;
  TaskScope tasks_;
};

}  // namespace caldera
