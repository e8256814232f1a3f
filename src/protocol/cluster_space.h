// Measures the space of storage nodes as stripes can use it. space_policy.h decides from it.
#pragma once

#include <vector>

#include "protocol/cluster_client.h"
#include "protocol/failure_domain.h"
#include "protocol/space_policy.h"

namespace caldera {

// Sums the space of nodes by host. A stripe needs 11 hosts, so a few empty hosts among full ones
// add little, and fewer than 11 have no space.
class HostSpaces {
 public:
  // Ignores a node that has not reported its space.
  void add_node(HostDomain host, const proto::NodeSpace& space);

  // A host whose nodes disagree on its rack counts in the first one.
  void add_node(HostDomain host, const proto::NodeSpace& space, const std::string& rack);

  // measure_space() then counts that a stripe takes over 3 hosts with only such nodes if it must.
  void add_provisional_node(HostDomain host, const proto::NodeSpace& space);

  size_t get_host_count() const { return hosts_.size(); }

  // Omits the `failure_count` hosts with the most available bytes.
  ClusterSpace measure_space(size_t failure_count = 0) const;

  // The raw bytes that client data can occupy once the hosts are balanced, without the
  // `failure_count` largest ones.
  uint64_t compute_balanced_capacity(size_t failure_count = 0) const;

  // The same with at most 3 fragments of a stripe in a rack. It omits the hosts without a rack.
  uint64_t compute_rack_tolerant_capacity() const;

 private:
  HashMap<HostDomain, ClusterSpace> hosts_;
  HashMap<HostDomain, std::string> racks_;
  HashMap<HostDomain, uint64_t> provisional_bytes_;  // Their part of the available bytes.
};

// Of the nodes that are active and up. It is unknown if they have fewer than 11 hosts.
ClusterSpace measure_cluster_space(const HashMap<NodeId, StorageNode>& nodes);

// Collects the active nodes. It ignores their use and their liveness, so all roles get one result,
// which a failure does not change.
class NominalCapacityBuilder {
 public:
  void add_node(const proto::StorageNodeInfo& info);
  NominalCapacity build() const;

 private:
  std::vector<std::pair<HostDomain, uint64_t>> disks_;  // A size of 0 is unknown.
};

// Returns compute_live_limit() for `nodes`.
uint64_t find_live_limit(const HashMap<NodeId, StorageNode>& nodes);

// The nodes whose fragments need space on other nodes: those that are not both active and up,
// unless a disk that is both has replaced them.
struct AbsentNodes {
  std::vector<NodeId> nodes;  // Ascending.
  double fraction = 0;        // Of the node names that have a disk which is not retired.
};

AbsentNodes find_absent_nodes(const HashMap<NodeId, StorageNode>& nodes);

}  // namespace caldera
