#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "chunk/copysets.h"
#include "protocol/cluster_client.h"
#include "protocol/cluster_space.h"

namespace caldera {

// The active storage nodes, their space and their copysets, as one thread knows them.
class NodeTable {
 public:
  struct Node {
    NodeLocation location;
    std::string rack;
    uint64_t copyset_capacity_bytes = 0;  // When the copysets were derived.
    bool is_up = false;
    bool is_provisional = false;
    proto::NodeSpace space;                     // A capacity of 0 means that it is not known yet.
    Instant report_expiry = Instant::min();     // Until then, `space` is newer than the view.
    Instant rejection_expiry = Instant::min();  // Until then, `rejected_class` has no space.
    proto::SpaceClass rejected_class = proto::SPACE_CLASS_USER;

    uint64_t get_free_bytes() const;
    double get_free_fraction() const;
    // Client data also needs a node that is not full.
    bool has_space(proto::SpaceClass space_class, Instant now) const;
    bool is_full() const;  // For client data.
    bool has_headroom(uint64_t headroom_bytes) const;
  };

  // Applies the view of `cluster`, and the nodes that do not answer, if they have changed.
  void update(const ClusterClient& cluster, std::span<const NodeId> suspects);

  void record_space(NodeId node, const proto::NodeSpace& space);

  // Records that `node` has no space for `space_class`, and so none for a lower class.
  void record_rejection(NodeId node, proto::SpaceClass space_class);

  const HashMap<NodeId, Node>& get_nodes() const { return nodes_; }
  const std::vector<Copyset>& get_copysets() const { return copysets_; }
  size_t get_rack_count() const { return rack_count_; }

  // The available bytes with which a node can take the client data that is in flight.
  uint64_t get_headroom_bytes() const;

  // See HostSpaces::can_keep_rack_limit(). It is as of the last view.
  bool can_keep_rack_limit() const { return can_keep_rack_limit_; }

  // See NodeSelector.
  bool is_limited_by_racks() const;
  ClusterSpace get_space() const;
  uint64_t get_window_bytes() const;
  bool has_outage(const ClusterClient& cluster);

 private:
  // Removes the nodes that are no longer active, and adapts the stored copysets.
  void update_members(const ClusterClient& cluster);

  void update_space(const ClusterClient& cluster, std::span<const NodeId> suspects);
  void update_live_limit(const ClusterClient& cluster);
  HostSpaces measure_hosts(std::span<const NodeId> excluded) const;

  // Adds the space of `node` to the totals if `sign` is 1, or removes it if `sign` is -1.
  void adjust_totals(const Node& node, int sign);

  uint64_t view_count_ = 0;
  size_t suspect_count_ = 0;
  HashMap<NodeId, Node> nodes_;
  size_t rack_count_ = 0;
  uint64_t available_bytes_ = 0;  // Totals of the nodes that are up.
  uint64_t used_bytes_ = 0;
  uint64_t surplus_bytes_ = 0;  // The available bytes that no stripe can fill, as of the last view.
  ClusterSpace space_;          // As of the last view.
  uint64_t min_live_bytes_ = 0;
  bool can_keep_rack_limit_ = false;
  uint64_t live_limit_ = kNoLiveLimit;
  // At these `used_bytes_`, the live data may have reached `live_limit_`.
  uint64_t used_limit_ = kNoLiveLimit;
  std::deque<std::pair<Instant, uint64_t>> used_samples_;  // Of `used_bytes_`, at recent views.
  // Both are from the start of an outage without repair space.
  std::optional<Instant> conservation_start_time_;
  uint64_t peak_available_bytes_ = 0;
  std::optional<bool> has_outage_;  // Computed on demand, once for each view.
  std::vector<Copyset> copysets_;
  uint32_t copyset_checksum_ = 0;  // Of the stored copysets that `copysets_` are adapted from.
};

}  // namespace caldera
