#include "blockmap/block_set.h"

#include <algorithm>
#include <bit>

#include "base/assert.h"
#include "base/units.h"

namespace caldera {

void BlockSet::erase(uint64_t block) {
  const auto position = masks_.find(block / kMaskSize);
  CALDERA_ASSERT(position != masks_.end());
  position->second &= ~get_bit(block);
  if (position->second == 0) {
    masks_.erase(position);
  }
}

std::vector<uint64_t> BlockSet::list_blocks(uint64_t first_block, uint64_t end_block) const {
  std::vector<uint64_t> blocks;
  const auto append_blocks = [&](uint64_t index, uint64_t mask) {
    for (; mask != 0; mask &= mask - 1) {
      const uint64_t block = index * kMaskSize + std::countr_zero(mask);
      if (first_block <= block && block < end_block) {
        blocks.push_back(block);
      }
    }
  };
  const uint64_t first_index = first_block / kMaskSize;
  const uint64_t end_index = divide_round_up(end_block, kMaskSize);
  if (end_index - first_index <= masks_.size()) {
    for (uint64_t index = first_index; index < end_index; ++index) {
      if (const auto position = masks_.find(index); position != masks_.end()) {
        append_blocks(index, position->second);
      }
    }
    return blocks;
  }
  for (const auto& [index, mask] : masks_) {
    if (first_index <= index && index < end_index) {
      append_blocks(index, mask);
    }
  }
  std::ranges::sort(blocks);
  return blocks;
}

}  // namespace caldera
