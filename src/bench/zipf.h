#pragma once

#include <cstdint>

#include "runtime/random.h"

namespace caldera::bench {

// Draws indexes in [0, count) whose popularity follows Zipf's law, in constant time and memory. The
// ranks are scattered over the interval by a bijection.
class ScatteredZipf {
 public:
  ScatteredZipf(uint64_t count, double exponent);

  uint64_t draw_index(Random& random) const;

  // Returns the rank, from 1, whose probability is proportional to rank^-exponent.
  uint64_t draw_rank(Random& random) const;

 private:
  double compute_integral(double rank) const;
  double invert_integral(double area) const;

  uint64_t count_;
  double exponent_;
  uint64_t stride_;
  double min_area_;
  double max_area_;
};

}  // namespace caldera::bench
