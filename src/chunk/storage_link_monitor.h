#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "chunk/failure_detector.h"

namespace caldera {

// Sends a ping that needs full-size packets.
Task<Status> ping_storage_node(ClusterClient& cluster, Address address, Duration timeout);

struct ProbeOrder {
  std::vector<NodeId> nodes;  // One node of each host, then a second one of each, and so on.
  size_t host_count = 0;
};

// The nodes of a host that are up precede its others. `seed` shuffles the hosts and their nodes.
ProbeOrder make_probe_order(const HashMap<NodeId, StorageNode>& nodes, uint32_t seed);

// Finds the storage nodes that are up in the view, but do not answer this process. It pings all
// nodes in turn, and at once the suspects of `detector` and the other nodes on the host of a node
// that has not answered. A ping needs no disk and shares no connection with data, so a busy node
// passes.
class StorageLinkMonitor {
 public:
  // Both arguments must outlive this object.
  StorageLinkMonitor(ClusterClient& cluster, const FailureDetector& detector);

  // Returns the unreachable nodes, and kCompleteLinkReportMarker once the first round has a result
  // for each of its nodes. That round has one node of each host, and at least 256 nodes if they
  // exist. The nodes without a result since they were down, restarted or joined follow the marker.
  std::vector<NodeId> list_unreachable_nodes() const;

 private:
  Task<> probe_nodes_in_turn();
  Task<> defer_tests_of_started_nodes();
  void start_probe(NodeId node);
  void start_deferred_probes(size_t max_count);
  void defer_test(NodeId node);
  void start_host_probes(NodeId failed_node);
  Task<> probe_until_answered(NodeId node);
  bool is_node_up(NodeId node) const;

  ClusterClient& cluster_;
  const FailureDetector& detector_;
  std::map<NodeId, bool> probed_nodes_;             // True once the node counts as unreachable.
  std::optional<std::set<NodeId>> untested_nodes_;  // Of the first round, once it has started.
  std::set<NodeId> deferred_nodes_;                 // Those that follow the marker.
  HashMap<NodeId, Instant> answer_times_;           // Of all known nodes. Instant::min() if none.
  TaskScope tasks_;
};

}  // namespace caldera
