#include "chunk/rack_map.h"

#include "protocol/rack_spread.h"

namespace caldera {

RackMap::RackMap(const HashMap<NodeId, StorageNode>& nodes) {
  std::map<std::string_view, uint32_t> indexes_by_name;
  RackSpread spread;
  for (const auto& [id, node] : nodes) {
    if (node.info.state() == proto::NODE_STATE_ACTIVE) {
      const std::string& rack = node.info.rack();
      rack_indexes_[id] = indexes_by_name.emplace(rack, indexes_by_name.size()).first->second;
      spread.add_host(rack, std::to_string(get_host_id(id).value));
    }
  }
  can_survive_rack_failure_ = spread.can_survive_rack_failure();
}

FragmentMask RackMap::find_rack_fragments(const Placement& placement, uint32_t index) const {
  return match_rack(get_rack_indexes(placement), index);
}

FragmentMask RackMap::find_exposed_fragments(const Placement& placement) const {
  const RackIndexes racks = get_rack_indexes(placement);
  FragmentMask exposed = 0;
  for (uint32_t index = 0; index < kFragmentCount && can_survive_rack_failure_; ++index) {
    if (count_fragments(match_rack(racks, index)) > kParityFragmentCount) {
      exposed |= to_fragment_mask(index);
    }
  }
  return exposed;
}

RackMap::RackIndexes RackMap::get_rack_indexes(const Placement& placement) const {
  RackIndexes racks;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    const auto position = rack_indexes_.find(placement[index]);
    racks[index] = position == rack_indexes_.end() ? -1 - int64_t{index} : position->second;
  }
  return racks;
}

FragmentMask RackMap::match_rack(const RackIndexes& racks, uint32_t index) {
  FragmentMask fragments = 0;
  for (uint32_t other = 0; other < kFragmentCount; ++other) {
    fragments |= racks[other] == racks[index] ? to_fragment_mask(other) : 0;
  }
  return fragments;
}

}  // namespace caldera
