// Combines the results of lookups in newer and older layers: a tail, runs, and a parent map. Each
// list holds MapEntry or Location elements that are ascending and disjoint.
#pragma once

#include <algorithm>
#include <iterator>
#include <utility>

#include "blockmap/location.h"

namespace caldera {

struct BlockInterval {
  uint64_t first_block = 0;
  uint64_t end_block = 0;

  bool empty() const { return first_block >= end_block; }
};

template <typename Element>
auto& get_map_entry(Element& element) {
  if constexpr (requires { element.entry; }) {
    return element.entry;
  } else {
    return element;
  }
}

// Returns the smallest interval that holds every block of `interval` that `elements` do not cover.
// `elements` are within `interval`.
template <typename List>
BlockInterval find_uncovered_interval(BlockInterval interval, const List& elements) {
  for (auto element = elements.begin();
       element != elements.end() && get_map_entry(*element).first_block == interval.first_block;
       ++element) {
    interval.first_block = get_map_entry(*element).get_end_block();
  }
  for (auto element = elements.rbegin();
       !interval.empty() && element != elements.rend() &&
       get_map_entry(*element).get_end_block() == interval.end_block;
       ++element) {
    interval.end_block = get_map_entry(*element).first_block;
  }
  return interval;
}

// Adds to `newer` the parts of `older` that it does not cover.
template <typename List>
void fill_gaps(List& newer, List older) {
  if (older.empty()) {
    return;
  }
  if (newer.empty()) {
    newer = std::move(older);
    return;
  }
  List merged;
  merged.reserve(newer.size() + older.size());
  auto next_newer = newer.begin();
  uint64_t covered_end = 0;
  for (const auto& element : older) {
    const MapEntry& entry = get_map_entry(element);
    while (covered_end < entry.get_end_block()) {
      const uint64_t gap_end = next_newer == newer.end() ? entry.get_end_block()
                                                         : get_map_entry(*next_newer).first_block;
      if (std::max(covered_end, entry.first_block) < gap_end) {
        get_map_entry(merged.emplace_back(element)) = entry.get_overlap(covered_end, gap_end);
      } else {
        merged.push_back(std::move(*next_newer++));
      }
      covered_end = get_map_entry(merged.back()).get_end_block();
    }
  }
  std::move(next_newer, newer.end(), std::back_inserter(merged));
  newer = std::move(merged);
}

}  // namespace caldera
