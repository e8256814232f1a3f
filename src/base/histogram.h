#pragma once

#include <cstdint>
#include <vector>

namespace caldera {

// Counts values in logarithmic buckets that are at most 1/64 of their value wide.
class Histogram {
 public:
  void add(uint64_t value);
  void merge(const Histogram& other);

  uint64_t get_count() const { return count_; }

  // Returns an upper bound of the value below which `fraction` of the values lie; 0 if empty.
  uint64_t get_quantile(double fraction) const;

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  uint64_t max_ = 0;
};

}  // namespace caldera
