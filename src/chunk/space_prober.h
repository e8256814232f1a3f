#pragma once

#include <span>

#include "chunk/failure_detector.h"
#include "chunk/node_table.h"

namespace caldera {

// Asks the nodes that get no client data for their space, because the view takes seconds to show
// that it has returned.
class SpaceProber {
 public:
  SpaceProber(ClusterClient& cluster, NodeTable& table, FailureDetector& failures)
      : cluster_(cluster), table_(table), failures_(failures) {}

  // Probes some of the `nodes` that lack their headroom, those with the oldest report first. Does
  // nothing if the last probes have just started.
  void start_probes(std::span<const NodeId> nodes);

  // Waits briefly for the replies. Returns false if no recent probe was in flight.
  Task<bool> wait_for_probes();

 private:
  Task<> probe_node(NodeId node);

  ClusterClient& cluster_;
  NodeTable& table_;
  FailureDetector& failures_;
  Instant next_start_time_ = Instant::min();
  TaskScope probes_;
};

}  // namespace caldera
