// Measures the space of storage nodes as stripes can use it. space_policy.h decides from it.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "protocol/cluster_client.h"
#include "protocol/failure_domain.h"
#include "protocol/space_policy.h"

namespace caldera {

// Sums the space of nodes by host and rack. A stripe takes one fragment of a host and at most 3 of
// a rack, so a few empty hosts or racks among full ones add little, and fewer than 11 hosts have no
// space. See journal/one-measure-of-space.md.
class HostSpaces {
 public:
  // `live_bytes` decide whether the racks can hold the data. Pass compute_min_live_bytes(), so that
  // garbage never ends the rack limit. If they are 0, all used bytes count as live.
  explicit HostSpaces(uint64_t live_bytes = 0) { set_live_bytes(live_bytes); }
  void set_live_bytes(uint64_t live_bytes) { raw_live_bytes_ = to_raw_bytes(live_bytes); }

  // Ignores a node that has not reported its space. A host whose nodes disagree on its rack counts
  // in the first one.
  void add_node(HostDomain host, const std::string& rack, const proto::NodeSpace& space);
  void add_node(const proto::StorageNodeInfo& info);

  // measure_space() then counts that a stripe takes over 3 hosts with only such nodes if it must.
  void add_provisional_node(const proto::StorageNodeInfo& info);

  size_t get_host_count() const { return hosts_.size(); }

  // The space that cleaning, pacing and reports follow. It ignores the racks if they cannot hold
  // the live data with 3 fragments each, because stripes must then exceed that limit. It omits the
  // `failure_count` hosts with the most available bytes.
  ClusterSpace measure_space(size_t failure_count = 0) const;

  // Whether the racks can hold the live data with 3 fragments of a stripe in each.
  bool can_keep_rack_limit() const { return can_keep_rack_limit(list_hosts()); }

  // Whether stripes can have at most 3 fragments in a rack, but then cannot fill all hosts.
  bool has_unequal_racks() const;

  // Whether any stripe fits, even with over 3 fragments in a rack.
  bool has_space_for_stripe() const;

  // The racks with more available bytes than measure_space() counts of them.
  HashSet<std::string> find_surplus_racks() const;

  // The raw bytes that client data can occupy once the hosts are balanced, in any racks, without
  // the `failure_count` largest hosts.
  uint64_t compute_balanced_capacity(size_t failure_count = 0) const;

  // The same with at most 3 fragments of a stripe in a rack. It is 0 if the racks are too few.
  uint64_t compute_rack_tolerant_capacity() const;

 private:
  struct Host {
    uint32_t rack_index = 0;
    uint64_t used_bytes = 0;
    uint64_t available_bytes = 0;
    uint64_t provisional_bytes = 0;  // A part of the available bytes.

    uint64_t get_total_bytes() const { return used_bytes + available_bytes; }
  };

  std::vector<Host> list_hosts() const;
  bool can_keep_rack_limit(std::span<const Host> hosts) const;

  uint64_t raw_live_bytes_ = 0;
  HashMap<HostDomain, Host> hosts_;
  HashMap<std::string, uint32_t> rack_indexes_;
};

// Adds the nodes that are active and up.
HostSpaces collect_present_hosts(const HashMap<NodeId, StorageNode>& nodes, uint64_t live_bytes);

// Of the nodes that are active and up. It is unknown if they have fewer than 11 hosts.
ClusterSpace measure_cluster_space(const ClusterClient& cluster);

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
  // The part of the balanced capacity that is lost with those that are not retired. One disk of a
  // host limits every stripe if there are only 11 hosts.
  double fraction = 0;
};

AbsentNodes find_absent_nodes(const HashMap<NodeId, StorageNode>& nodes);

}  // namespace caldera
