#include "wal/extent_allocator.h"

#include <algorithm>

#include "base/units.h"

namespace caldera::wal {

uint64_t get_total_length(std::span<const Extent> extents) {
  uint64_t length = 0;
  for (const Extent& extent : extents) {
    length += extent.length;
  }
  return length;
}

std::optional<ExtentList> ExtentAllocator::allocate(uint64_t size) {
  uint64_t remaining = round_up(size, kPageSize);
  if (remaining > free_bytes_) {
    return std::nullopt;
  }
  ExtentList extents;
  while (remaining > 0) {
    const auto best_fit = lengths_and_offsets_.lower_bound({remaining, 0});
    const auto [length, offset] =
        best_fit != lengths_and_offsets_.end() ? *best_fit : *lengths_and_offsets_.rbegin();
    extents.push_back({offset, std::min(length, remaining)});
    CALDERA_ASSERT(claim_extent(extents.back()));
    remaining -= extents.back().length;
  }
  return extents;
}

bool ExtentAllocator::claim(std::span<const Extent> extents) {
  for (size_t index = 0; index < extents.size(); ++index) {
    if (!claim_extent(extents[index])) {
      free(extents.first(index));
      return false;
    }
  }
  return true;
}

void ExtentAllocator::free(std::span<const Extent> extents) {
  for (Extent extent : extents) {
    if (const auto next = length_by_offset_.lower_bound(extent.offset);
        next != length_by_offset_.end() && next->first <= extent.get_end()) {
      CALDERA_ASSERT(next->first == extent.get_end());
      extent.length += next->second;
      erase_free_extent({next->first, next->second});
    }
    if (const auto next = length_by_offset_.lower_bound(extent.offset);
        next != length_by_offset_.begin()) {
      const Extent previous{std::prev(next)->first, std::prev(next)->second};
      CALDERA_ASSERT(previous.get_end() <= extent.offset);
      if (previous.get_end() == extent.offset) {
        extent = {previous.offset, previous.length + extent.length};
        erase_free_extent(previous);
      }
    }
    insert_free_extent(extent);
  }
}

bool ExtentAllocator::claim_extent(Extent extent) {
  const auto next = length_by_offset_.upper_bound(extent.offset);
  if (next == length_by_offset_.begin() || extent.length == 0 ||
      (extent.offset | extent.length) % kPageSize != 0) {
    return false;
  }
  const Extent enclosing{std::prev(next)->first, std::prev(next)->second};
  if (extent.offset >= enclosing.get_end() || extent.length > enclosing.get_end() - extent.offset) {
    return false;
  }
  erase_free_extent(enclosing);
  insert_free_extent({enclosing.offset, extent.offset - enclosing.offset});
  insert_free_extent({extent.get_end(), enclosing.get_end() - extent.get_end()});
  return true;
}

void ExtentAllocator::insert_free_extent(Extent extent) {
  if (extent.length > 0) {
    length_by_offset_.emplace(extent.offset, extent.length);
    lengths_and_offsets_.emplace(extent.length, extent.offset);
    free_bytes_ += extent.length;
  }
}

void ExtentAllocator::erase_free_extent(Extent extent) {
  length_by_offset_.erase(extent.offset);
  lengths_and_offsets_.erase({extent.length, extent.offset});
  free_bytes_ -= extent.length;
}

}  // namespace caldera::wal
