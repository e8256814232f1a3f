#pragma once

#include "chunk/failure_detector.h"
#include "protocol/cluster_client.h"
#include "runtime/semaphore.h"

namespace caldera {

// Tests whether this gateway's links to the storage nodes can stall its requests. Nodes that are
// down in the view do not suffice, because no gateway reaches them. A busy node answers its ping.
class StorageAccessProbe {
 public:
  static constexpr Duration kPingTimeout = 3s;

  // All gateways measure at once when a shard stalls, and each ping may need a TLS handshake.
  static constexpr size_t kMaxSampleCount = 64;

  // Both arguments must outlive this object.
  StorageAccessProbe(ClusterClient& cluster, const FailureDetector& detector)
      : cluster_(cluster), detector_(detector) {}

  // Pings up to kMaxSampleCount nodes that are up, and as many suspects of `detector`. Concurrent
  // and closely following calls share one result.
  Task<bool> measure_storage_isolation();

 private:
  std::vector<NodeId> select_nodes();

  ClusterClient& cluster_;
  const FailureDetector& detector_;
  std::optional<uint32_t> seed_;  // Keeps the sample and its connections.
  Semaphore lock_{1};
  bool is_isolated_ = false;
  Instant expiry_time_ = Instant::min();
};

}  // namespace caldera
