#pragma once

#include "chunk/fragment_mask.h"
#include "chunk/spread_selection.h"
#include "protocol/cluster_client.h"

namespace caldera {

// Whether the node is active, up and not in maintenance.
bool is_in_service(const proto::StorageNodeInfo& info);

// Whether the node is in service, and has space for fragments that are moved.
bool is_move_destination(const proto::StorageNodeInfo& info);

// Whether another disk may still return in place of the node's, without what was written since.
bool is_unconfirmed(const proto::StorageNodeInfo& info);

// Counts exposed stripes. One that is exposed in both ways counts as exposed by a host.
struct Exposure {
  uint64_t by_host_count = 0;
  uint64_t by_rack_count = 0;

  friend bool operator==(const Exposure&, const Exposure&) = default;
};

// The hosts and racks of the storage nodes in one cluster view. A stripe is exposed if it has
// several fragments on one host, or more than 3 in one rack although the active nodes could avoid
// that. A node that is newer than the view is alone in its domains.
class FailureDomainMap {
 public:
  // Makes one pass over `nodes`, and more only if they have changed.
  void update(const HashMap<NodeId, StorageNode>& nodes);

  // The sum of hash_layout() over the nodes. Maps with the same sum find the same stripes exposed.
  uint64_t get_layout_hash() const { return layout_hash_; }
  static uint64_t hash_layout(NodeId node, const proto::StorageNodeInfo& info);

  // Whether the move destinations can hold a stripe that is not exposed.
  bool can_spread_now() const { return can_spread_now_; }

  struct ExposedFragments {
    FragmentMask by_host = 0;
    FragmentMask by_rack = 0;

    FragmentMask get_all() const { return by_host | by_rack; }
  };
  ExposedFragments find_exposed_fragments(const Placement& placement) const;
  void add_exposure(const Placement& placement, Exposure& exposure) const;

  // The fragments that may move to one destination, which keeps the hosts distinct.
  struct Moves {
    FragmentMask spreading = 0;  // The stripe becomes less exposed.
    FragmentMask harmless = 0;   // It does not become more exposed to a rack failure.
  };
  Moves find_moves(const Placement& placement, NodeId destination) const;

  // Returns how many hosts may fail, whichever they are, without leaving fewer than 8 fragments.
  uint32_t count_tolerated_failures(const Placement& placement, FragmentMask unavailable) const;

 private:
  NodeLocation get_location(NodeId node) const;

  // Both return the fragments that are in the same domain as `node`.
  FragmentMask find_host_fragments(const Placement& placement, NodeId node) const;
  FragmentMask find_rack_fragments(const Placement& placement, NodeId node) const;

  HashMap<NodeId, NodeLocation> locations_;
  uint64_t layout_hash_ = 0;
  uint64_t destination_hash_ = 0;  // The part of `layout_hash_` from the move destinations.
  bool can_survive_rack_failure_ = false;
  bool can_spread_now_ = false;
};

}  // namespace caldera
