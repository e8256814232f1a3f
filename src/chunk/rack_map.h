#pragma once

#include "chunk/fragment_mask.h"
#include "protocol/cluster_client.h"

namespace caldera {

// The racks of the active storage nodes in one cluster view.
class RackMap {
 public:
  RackMap() = default;
  explicit RackMap(const HashMap<NodeId, StorageNode>& nodes);

  // Returns the fragments in the same rack as fragment `index`. A node that is not active is alone.
  FragmentMask find_rack_fragments(const Placement& placement, uint32_t index) const;

  // Returns the fragments of the racks whose failure would make the stripe unreadable. There are
  // none if the cluster has too few racks to avoid that.
  FragmentMask find_exposed_fragments(const Placement& placement) const;

 private:
  using RackIndexes = std::array<int64_t, kFragmentCount>;

  RackIndexes get_rack_indexes(const Placement& placement) const;
  static FragmentMask match_rack(const RackIndexes& racks, uint32_t index);

  HashMap<NodeId, uint32_t> rack_indexes_;
  bool can_survive_rack_failure_ = false;
};

}  // namespace caldera
