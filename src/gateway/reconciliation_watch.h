#pragma once

#include <algorithm>
#include <utility>

#include "protocol/cluster_client.h"
#include "protocol/geometry.h"

namespace caldera {

// Tells whether the shards retain sources only until restarted disks have reconciled, which needs
// an answer from every shard. See "Retained sources" in docs/architecture.md.
class ReconciliationWatch {
 public:
  explicit ReconciliationWatch(const ClusterClient& cluster) : cluster_(cluster) {}

  bool is_pending() {
    if (std::exchange(view_count_, cluster_.get_view_count()) != cluster_.get_view_count()) {
      const auto is_unreconciled = [](const auto& entry) {
        const proto::StorageNodeInfo& info = entry.second.info;
        return info.is_up() && info.is_provisional() && info.substitution_time() == 0;
      };
      is_pending_ =
          std::cmp_greater(std::ranges::count_if(cluster_.get_storage_nodes(), is_unreconciled),
                           kParityFragmentCount);
    }
    return is_pending_;
  }

 private:
  const ClusterClient& cluster_;
  uint64_t view_count_ = 0;
  bool is_pending_ = false;
};

}  // namespace caldera
