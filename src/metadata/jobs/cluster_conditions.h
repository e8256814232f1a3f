#pragma once

#include <array>
#include <optional>

#include "chunk/failure_domain_map.h"
#include "protocol/cluster_space.h"

namespace caldera {

// Whether the disk may have replaced another one, whose loss the operator has not accepted.
bool is_substitute(const proto::StorageNodeInfo& info);

// What scheduling needs to know of the storage nodes, from samples of the cluster view.
class ClusterConditions {
 public:
  struct Node {
    proto::NodeState state = proto::NODE_STATE_ACTIVE;
    std::optional<Instant> down_time;  // The first of the consecutive samples in which it was down.
    // The used bytes of its host, if all active nodes there were down in a sample of this outage.
    uint64_t failed_host_bytes = 0;
    bool is_in_maintenance = false;
    bool is_absent = false;  // See AbsentNodes.
    HostDomain host;

    bool is_healthy() const { return state == proto::NODE_STATE_ACTIVE && !down_time; }
  };

  void record_sample(const HashMap<NodeId, StorageNode>& nodes, uint64_t live_bytes);

  // Applies from the next sample on. See ClusterView::uncounted_bytes.
  void set_uncounted_bytes(uint64_t uncounted_bytes) { uncounted_bytes_ = uncounted_bytes; }

  // Makes a referenced node that the view lacks count as down. A rollback or a recovery of the
  // cluster group may have lost its registration.
  void record_unknown_node(NodeId id);

  // Supplies what precedes the first sample.
  void set_down_time(NodeId id, Instant time) { nodes_[id].down_time = time; }

  // Whether the cluster group sends no views. See get_cleaning_free_fraction().
  void set_view_stale(bool is_stale) { is_view_stale_ = is_stale; }

  // A node that is newer than the last sample counts as healthy.
  Node get_node(NodeId node) const;

  size_t get_node_count() const { return nodes_.size(); }
  const FailureDomainMap& get_domains() const { return domains_; }

  // The hosts with a healthy node that has space for `space_class`. From SPACE_CLASS_USER on, the
  // view does not show the space, and every healthy node counts.
  const HashSet<HostDomain>& get_hosts_with_space(proto::SpaceClass space_class) const {
    return hosts_by_class_[std::min(space_class, proto::SPACE_CLASS_USER)];
  }

  const std::vector<NodeId>& get_absent_nodes() const { return absent_.nodes; }
  const ClusterSpace& get_space() const { return space_; }

  // The healthy nodes of HostSpaces::find_surplus_racks(), in ascending order.
  const std::vector<NodeId>& get_surplus_nodes() const { return surplus_nodes_; }

  // The free fraction that paces cleaning. It omits the space that only a few nodes of a large
  // cluster have, because all writes would go to them. Without new sums of the live bytes, gateways
  // apply the live limit to the used bytes. So while the view is stale, only the space below it is
  // free.
  double get_cleaning_free_fraction() const;

  // Of get_space(), or 0 if it is unknown.
  double get_live_fraction() const { return live_fraction_; }

  // Of all nodes that are not retired.
  uint64_t get_used_bytes() const { return used_bytes_; }

  // Whether overwrites can continue after all fragments of the absent nodes have been rebuilt.
  bool can_hold_all_data() const { return can_hold_all_data_; }

  // Whether all garbage should be counted, because writes depend on it.
  bool needs_exact_counts() const { return needs_exact_counts_; }

  // Whether over about 1% of new chunks get over 3 substitutes, and so retain their sources.
  bool has_many_substitutes() const { return has_many_substitutes_; }

  // For all shards together. It is 0 while too few hosts are healthy.
  const RelocationBudget& get_relocation_budget() const { return relocation_budget_; }

 private:
  void record_failed_hosts(const HashMap<NodeId, StorageNode>& nodes);
  void record_surplus_nodes(const HashMap<NodeId, StorageNode>& nodes, const HostSpaces& hosts);

  HashMap<NodeId, Node> nodes_;
  FailureDomainMap domains_;
  std::array<HashSet<HostDomain>, proto::SPACE_CLASS_USER + 1> hosts_by_class_;
  AbsentNodes absent_;
  std::vector<NodeId> surplus_nodes_;
  ClusterSpace space_;
  uint64_t evenly_available_bytes_ = 0;  // At most those of `space_`.
  uint64_t used_bytes_ = 0;
  uint64_t uncounted_bytes_ = 0;
  uint64_t live_limit_ = kNoLiveLimit;
  bool is_view_stale_ = false;
  double live_fraction_ = 0;
  bool can_hold_all_data_ = true;
  bool needs_exact_counts_ = false;
  bool has_many_substitutes_ = false;
  RelocationBudget relocation_budget_;
};

}  // namespace caldera
