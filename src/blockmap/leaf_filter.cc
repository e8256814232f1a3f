#include "blockmap/leaf_filter.h"

#include <algorithm>
#include <bit>

namespace caldera {
namespace {

constexpr size_t kWordBitCount = 64;

uint8_t compute_floor_log2(uint64_t value) { return std::bit_width(value) - 1; }

}  // namespace

std::optional<LeafFilter> LeafFilter::build_from_leaf(const RunPage& leaf) {
  uint64_t block_count = 0;
  for (uint32_t row = 0; row < leaf.get_row_count(); ++row) {
    const uint64_t first_block = leaf.get_first_block(row);
    const uint64_t end_block = leaf.get_end_block(row);
    if (end_block <= first_block || end_block - first_block > UINT32_MAX ||
        (row > 0 && first_block < leaf.get_first_block(row - 1))) {
      return std::nullopt;
    }
    block_count += end_block - first_block;
  }
  LeafFilter filter;
  const uint8_t shift = filter.granule_shift_ =
      compute_floor_log2(block_count / leaf.get_row_count());
  filter.first_granule_ = leaf.get_first_block(0) >> shift;
  std::vector<uint64_t> granules;
  uint64_t granule = 0;
  for (uint32_t row = 0; row < leaf.get_row_count(); ++row) {
    for (granule = std::max(granule, leaf.get_first_block(row) >> shift);
         granule <= (leaf.get_end_block(row) - 1) >> shift; ++granule) {
      granules.push_back(granule - filter.first_granule_);
    }
  }

  const size_t low_bit_count = filter.low_bit_count_ =
      compute_floor_log2((granules.back() + 1) / granules.size());
  filter.high_word_count_ =
      divide_round_up(granules.size() + (granules.back() >> low_bit_count), kWordBitCount);
  filter.words_.resize(filter.high_word_count_ + granules.size() * low_bit_count / kWordBitCount +
                       2);
  const auto store_bits = [&](size_t bit_offset, uint64_t bits) {
    const auto shifted_bits = static_cast<__uint128_t>(bits) << bit_offset % kWordBitCount;
    filter.words_[bit_offset / kWordBitCount] |= static_cast<uint64_t>(shifted_bits);
    filter.words_[bit_offset / kWordBitCount + 1] |=
        static_cast<uint64_t>(shifted_bits >> kWordBitCount);
  };
  for (size_t index = 0; index < granules.size(); ++index) {
    store_bits((granules[index] >> low_bit_count) + index, 1);
    store_bits(filter.high_word_count_ * kWordBitCount + index * low_bit_count,
               granules[index] & ((1ULL << low_bit_count) - 1));
  }
  return filter;
}

std::optional<uint64_t> LeafFilter::find_next_block(uint64_t block) const {
  const uint64_t target = subtract_saturating(block >> granule_shift_, first_granule_);
  const uint64_t target_high = target >> low_bit_count_;
  size_t index = 0;
  for (size_t word_index = 0; word_index < high_word_count_; ++word_index) {
    uint64_t word = words_[word_index];
    // The high part of a granule is the number of zeros before its bit.
    if (const size_t end_index = index + std::popcount(word);
        (word_index + 1) * kWordBitCount - end_index < target_high) {
      index = end_index;
      continue;
    }
    for (; word != 0; word &= word - 1, ++index) {
      const uint64_t high = word_index * kWordBitCount + std::countr_zero(word) - index;
      if (high < target_high) {
        continue;
      }
      if (const uint64_t granule = high << low_bit_count_ | get_low_bits(index);
          granule >= target) {
        return (first_granule_ + granule) << granule_shift_;
      }
    }
  }
  return std::nullopt;
}

uint64_t LeafFilter::get_low_bits(size_t index) const {
  const size_t bit_offset = index * low_bit_count_;
  const uint64_t* const words = &words_[high_word_count_ + bit_offset / kWordBitCount];
  const __uint128_t bits = static_cast<__uint128_t>(words[1]) << kWordBitCount | words[0];
  return static_cast<uint64_t>(bits >> bit_offset % kWordBitCount) & ((1ULL << low_bit_count_) - 1);
}

}  // namespace caldera
