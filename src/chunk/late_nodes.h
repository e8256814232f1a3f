#pragma once

#include <functional>

#include "base/hash_map.h"
#include "chunk/hedging.h"
#include "protocol/identifiers.h"
#include "runtime/task_scope.h"

namespace caldera {

// The storage nodes that reads avoid because a hedge has overtaken them. An avoided read costs 8
// others, so in a congested cluster a node is avoided only for as long as it really is late.
class LateNodes {
 public:
  // Repeats the late read, and returns whether it was late again.
  using Probe = std::function<Task<bool>()>;

  explicit LateNodes(const LatencyEstimator& latency) : latency_(latency) {}

  bool contains(NodeId node) const { return !late_nodes_.empty() && late_nodes_.contains(node); }

  // `node` stays late until `probe` returns false. The delay before the first probe grows if the
  // node is late again right after a recovery.
  void add_node(NodeId node, Probe probe);

 private:
  struct History {
    Duration probe_delay{};
    Instant probation_end = Instant::min();
  };

  Task<> probe_until_timely(NodeId node, Probe probe);

  const LatencyEstimator& latency_;
  HashSet<NodeId> late_nodes_;
  HashMap<NodeId, History> histories_;
  TaskScope probes_;
};

}  // namespace caldera
