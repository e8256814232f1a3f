#include "bench/zipf.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace caldera::bench {

ScatteredZipf::ScatteredZipf(uint64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      stride_(static_cast<uint64_t>(static_cast<double>(count) / std::numbers::phi)),
      min_area_(compute_integral(1.5) - 1),
      max_area_(compute_integral(static_cast<double>(count) + 0.5)) {
  while (std::gcd(stride_, count_) != 1) {
    ++stride_;
  }
}

uint64_t ScatteredZipf::draw_index(Random& random) const {
  return exponent_ == 0 ? random.draw_below(count_)
                        : static_cast<uint64_t>(__uint128_t{draw_rank(random)} * stride_ % count_);
}

// Rejection-inversion sampling (Hörmann and Derflinger, 1996).
uint64_t ScatteredZipf::draw_rank(Random& random) const {
  while (true) {
    const double area = std::lerp(min_area_, max_area_, random.draw_fraction());
    const double rank =
        std::clamp(std::round(invert_integral(area)), 1.0, static_cast<double>(count_));
    if (area >= compute_integral(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint64_t>(rank);
    }
  }
}

double ScatteredZipf::compute_integral(double rank) const {
  return exponent_ == 1 ? std::log(rank) : std::pow(rank, 1 - exponent_) / (1 - exponent_);
}

double ScatteredZipf::invert_integral(double area) const {
  return exponent_ == 1 ? std::exp(area) : std::pow(area * (1 - exponent_), 1 / (1 - exponent_));
}

}  // namespace caldera::bench
