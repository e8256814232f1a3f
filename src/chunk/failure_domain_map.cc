#include "chunk/failure_domain_map.h"

#include <algorithm>

#include "base/checksum.h"
#include "chunk/copysets.h"
#include "protocol/rack_spread.h"
#include "protocol/space_policy.h"

namespace caldera {
namespace {

// A host whose nodes disagree on its rack counts in one of them.
RackSpread make_rack_spread(const HashMap<NodeId, StorageNode>& nodes, const auto& is_included) {
  RackSpread spread;
  HashSet<HostDomain> hosts;
  for (const auto& [id, node] : nodes) {
    const HostDomain host = get_host_domain(id, node.info);
    if (is_included(node.info) && hosts.insert(host).second) {
      spread.add_host(node.info.rack(), std::to_string(host.value));
    }
  }
  return spread;
}

bool is_active(const proto::StorageNodeInfo& info) {
  return info.state() == proto::NODE_STATE_ACTIVE;
}

}  // namespace

bool is_in_service(const proto::StorageNodeInfo& info) {
  return is_active(info) && info.is_up() && info.maintenance_end_time() == 0;
}

bool is_unconfirmed(const proto::StorageNodeInfo& info) {
  return info.is_provisional() || info.substitution_time() != 0;
}

bool is_move_destination(const proto::StorageNodeInfo& info) {
  return is_in_service(info) && has_space_for(proto::SPACE_CLASS_MOVE, info.space());
}

uint64_t FailureDomainMap::hash_layout(NodeId node, const proto::StorageNodeInfo& info) {
  const uint32_t seed = get_host_domain(node, info).value * 2 + (is_active(info) ? 1 : 0);
  return compute_shuffle_key(node, compute_checksum(to_bytes(info.rack()), seed));
}

void FailureDomainMap::update(const HashMap<NodeId, StorageNode>& nodes) {
  const std::pair previous(std::exchange(layout_hash_, 0), std::exchange(destination_hash_, 0));
  for (const auto& [id, node] : nodes) {
    const uint64_t hash = hash_layout(id, node.info);
    layout_hash_ += hash;
    destination_hash_ += is_move_destination(node.info) ? hash : 0;
  }
  if (previous == std::pair(layout_hash_, destination_hash_)) {
    return;
  }
  locations_.clear();
  HashMap<std::string_view, uint32_t> rack_indexes;
  for (const auto& [id, node] : nodes) {
    locations_[id] = {id, rack_indexes.emplace(node.info.rack(), rack_indexes.size()).first->second,
                      get_host_domain(id, node.info)};
  }
  can_survive_rack_failure_ = make_rack_spread(nodes, is_active).can_survive_rack_failure();
  can_spread_now_ = make_rack_spread(nodes, is_move_destination)
                        .check_placement(can_survive_rack_failure_)
                        .has_value();
}

NodeLocation FailureDomainMap::get_location(NodeId node) const {
  const auto position = locations_.find(node);
  return position == locations_.end() ? NodeLocation{node, ~node.value} : position->second;
}

FragmentMask FailureDomainMap::find_host_fragments(const Placement& placement, NodeId node) const {
  const HostDomain host = get_location(node).host;
  return select_fragments(
      [&](uint32_t index) { return get_location(placement[index]).host == host; });
}

FragmentMask FailureDomainMap::find_rack_fragments(const Placement& placement, NodeId node) const {
  const uint32_t rack_index = get_location(node).rack_index;
  return select_fragments(
      [&](uint32_t index) { return get_location(placement[index]).rack_index == rack_index; });
}

FailureDomainMap::ExposedFragments FailureDomainMap::find_exposed_fragments(
    const Placement& placement) const {
  std::array<HostDomain, kFragmentCount> hosts;
  std::array<uint32_t, kFragmentCount> racks{};
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    const NodeLocation location = get_location(placement[index]);
    hosts[index] = location.host;
    racks[index] = location.rack_index;
  }
  const auto shares_host = [&](uint32_t index) {
    return std::ranges::count(hosts, hosts[index]) > 1;
  };
  const auto exceeds_rack_limit = [&](uint32_t index) {
    return can_survive_rack_failure_ &&
           std::ranges::count(racks, racks[index]) > kParityFragmentCount;
  };
  return {select_fragments(shares_host), select_fragments(exceeds_rack_limit)};
}

void FailureDomainMap::add_exposure(const Placement& placement, Exposure& exposure) const {
  if (const ExposedFragments exposed = find_exposed_fragments(placement); exposed.get_all() != 0) {
    ++(exposed.by_host != 0 ? exposure.by_host_count : exposure.by_rack_count);
  }
}

FailureDomainMap::Moves FailureDomainMap::find_moves(const Placement& placement,
                                                     NodeId destination) const {
  // The shard compares the HostIds.
  const FragmentMask in_host =
      find_host_fragments(placement, destination) | select_fragments([&](uint32_t index) {
        return get_host_id(placement[index]) == get_host_id(destination);
      });
  const FragmentMask in_rack = find_rack_fragments(placement, destination);
  const ExposedFragments exposed = find_exposed_fragments(placement);
  Moves moves;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    const FragmentMask fragment = to_fragment_mask(index);
    if (placement[index] == destination || (in_host & ~fragment) != 0) {
      continue;
    }
    const uint32_t rack_fragment_count = count_fragments(in_rack | fragment);
    const bool keeps_rack_limit = rack_fragment_count <= kParityFragmentCount;
    moves.spreading |= fragment & (keeps_rack_limit ? exposed.get_all() : exposed.by_host);
    if (keeps_rack_limit ||
        rack_fragment_count <= count_fragments(find_rack_fragments(placement, placement[index]))) {
      moves.harmless |= fragment;
    }
  }
  return moves;
}

uint32_t FailureDomainMap::count_tolerated_failures(const Placement& placement,
                                                    FragmentMask unavailable) const {
  for (uint32_t failure_count = 0;; ++failure_count) {
    FragmentMask worst_case = 0;
    for (const NodeId node : placement) {
      const FragmentMask lost = unavailable | find_host_fragments(placement, node);
      worst_case = std::ranges::max(worst_case, lost, {}, count_fragments);
    }
    if (count_fragments(worst_case) > kParityFragmentCount) {
      return failure_count;
    }
    unavailable = worst_case;
  }
}

}  // namespace caldera
