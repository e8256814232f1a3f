#pragma once

#include <optional>
#include <vector>

#include "blockmap/run_page.h"

namespace caldera {

// The blocks that a leaf maps, in about a tenth of its size. It exists only in memory.
//
// The blocks are divided into granules of about the mean length of an entry, and the indexes of the
// mapped granules are Elias-Fano coded. For entries of single blocks the filter is exact.
class LeafFilter {
 public:
  // Returns nullopt if the entries of `leaf` are invalid or out of order.
  static std::optional<LeafFilter> build_from_leaf(const RunPage& leaf);

  // Returns a lower bound of the first block from `block` on that the leaf maps, or nullopt if it
  // maps none.
  std::optional<uint64_t> find_next_block(uint64_t block) const;

  size_t get_code_size() const { return words_.size() * sizeof(uint64_t); }

 private:
  uint64_t get_low_bits(size_t index) const;

  uint64_t first_granule_ = 0;
  // The high parts of the granules in unary, then their low parts, then one word of padding.
  std::vector<uint64_t> words_;
  uint32_t high_word_count_ = 0;
  uint8_t low_bit_count_ = 0;
  uint8_t granule_shift_ = 0;
};

}  // namespace caldera
