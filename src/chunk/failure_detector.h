#pragma once

#include "protocol/cluster_client.h"

namespace caldera {

// One thread's suspicion of storage nodes. A suspect is probed in the background, so no request has
// to find out whether it has recovered.
class FailureDetector {
 public:
  explicit FailureDetector(ClusterClient& cluster) : cluster_(cluster) {}

  // Whether `node` is down in the view, or has not answered a probe since its last failure.
  bool is_suspect(NodeId node) const;

  // Whether `node` is down in the view, or has also failed a probe since its last failure.
  bool is_unresponsive(NodeId node) const;

  // Returns whether `node` answers within `timeout`.
  Task<bool> probe_node(NodeId node, Duration timeout);

  // The suspects that are being probed. Those that the view reports as down soon leave this list.
  const std::vector<NodeId>& get_probed_nodes() const { return probed_nodes_; }

  // Makes `node` suspect. The delay before the probe grows if it fails again soon after a recovery.
  void record_failure(NodeId node);

 private:
  struct History {
    bool is_suspect = false;
    bool has_failed_probe = false;
    Duration probe_delay{};
    Instant probation_end = Instant::min();  // A failure before it counts as flapping.
  };

  bool is_down(NodeId node) const;
  Task<> probe_until_recovered(NodeId node);

  ClusterClient& cluster_;
  HashMap<NodeId, History> histories_;
  std::vector<NodeId> probed_nodes_;
  TaskScope probes_;
};

}  // namespace caldera
