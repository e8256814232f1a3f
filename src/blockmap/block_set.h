#pragma once

#include <cstdint>
#include <vector>

#include "base/lookup_map.h"

namespace caldera {

// A set of block numbers, stored as one bit mask for each 64 consecutive blocks.
class BlockSet {
 public:
  void insert(uint64_t block) { masks_[block / kMaskSize] |= get_bit(block); }

  // `block` must be an element.
  void erase(uint64_t block);

  void prefetch(uint64_t block) const { masks_.prefetch(block / kMaskSize); }

  bool empty() const { return masks_.empty(); }

  // Returns the elements in [first_block, end_block), ascending. It examines the masks of that
  // range or all stored masks, whichever are fewer.
  std::vector<uint64_t> list_blocks(uint64_t first_block, uint64_t end_block) const;

  static constexpr uint64_t kMaskSize = 64;

 private:
  static uint64_t get_bit(uint64_t block) { return uint64_t{1} << block % kMaskSize; }

  LookupMap<uint64_t, uint64_t> masks_;  // By block / kMaskSize. No value is 0.
};

}  // namespace caldera
