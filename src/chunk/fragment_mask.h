#pragma once

#include <bit>
#include <boost/container/static_vector.hpp>

#include "protocol/map_types.h"

namespace caldera {

inline constexpr FragmentMask kDataFragmentMask = (1U << kDataFragmentCount) - 1;
inline constexpr FragmentMask kAllFragmentsMask = (1U << kFragmentCount) - 1;

using FragmentIndexList = boost::container::static_vector<uint32_t, kFragmentCount>;

constexpr FragmentMask to_fragment_mask(uint32_t index) { return 1U << index; }
constexpr uint32_t count_fragments(FragmentMask mask) { return std::popcount(mask); }
constexpr bool has_fragment(FragmentMask mask, uint32_t index) { return (mask >> index & 1) != 0; }

// Returns the indexes in `mask`, ascending.
inline FragmentIndexList list_fragments(FragmentMask mask) {
  FragmentIndexList indexes;
  for (mask &= kAllFragmentsMask; mask != 0; mask &= mask - 1) {
    indexes.push_back(std::countr_zero(mask));
  }
  return indexes;
}

// Returns the lowest 8 fragments of `available`.
constexpr FragmentMask select_source_fragments(FragmentMask available) {
  while (count_fragments(available) > kDataFragmentCount) {
    available ^= std::bit_floor(available);
  }
  return available;
}

// Returns the fragments for whose index `predicate` holds.
FragmentMask select_fragments(const auto& predicate) {
  FragmentMask fragments = 0;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    fragments |= predicate(index) ? to_fragment_mask(index) : 0;
  }
  return fragments;
}

}  // namespace caldera
