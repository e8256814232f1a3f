#pragma once

#include "protocol/cluster_client.h"
#include "runtime/semaphore.h"

namespace caldera {

// Tests whether this gateway's links to the storage nodes can stall its requests. Nodes that are
// down in the view do not suffice, because no gateway reaches them. A busy node answers its ping.
class StorageAccessProbe {
 public:
  static constexpr Duration kPingTimeout = 3s;

  explicit StorageAccessProbe(ClusterClient& cluster) : cluster_(cluster) {}

  // Pings every node that is up. Concurrent and closely following calls share one result.
  Task<bool> measure_storage_isolation();

 private:
  ClusterClient& cluster_;
  Semaphore lock_{1};
  bool is_isolated_ = false;
  Instant expiry_time_ = Instant::min();
};

}  // namespace caldera
