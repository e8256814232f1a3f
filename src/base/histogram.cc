#include "base/histogram.h"

#include <algorithm>
#include <bit>

namespace caldera {
namespace {

constexpr int kPrecisionBits = 6;

size_t get_bucket_index(uint64_t value) {
  const int shift = std::max(static_cast<int>(std::bit_width(value)) - kPrecisionBits - 1, 0);
  return (size_t{1} << kPrecisionBits) * shift + (value >> shift);
}

uint64_t get_bucket_maximum(size_t index) {
  const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
  return ((index - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::add(uint64_t value) {
  const size_t index = get_bucket_index(value);
  buckets_.resize(std::max(buckets_.size(), index + 1));
  ++buckets_[index];
  ++count_;
  max_ = std::max(max_, value);
}

void Histogram::merge(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t index = 0; index < other.buckets_.size(); ++index) {
    buckets_[index] += other.buckets_[index];
  }
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

uint64_t Histogram::get_quantile(double fraction) const {
  uint64_t seen_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    seen_count += buckets_[index];
    if (seen_count > 0 &&
        static_cast<double>(seen_count) >= fraction * static_cast<double>(count_)) {
      return std::min(get_bucket_maximum(index), max_);
    }
  }
  return max_;
}

}  // namespace caldera
