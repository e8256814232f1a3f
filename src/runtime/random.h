#pragma once

#include <cstdint>
#include <limits>

#include "base/bytes.h"
#include "runtime/clock.h"

namespace caldera {

// A source of random numbers, usable with <random>. The simulator seeds it.
class Random {
 public:
  using result_type = uint64_t;

  virtual ~Random() = default;

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  // Fast and predictable: not for secrets.
  virtual uint64_t operator()() = 0;

  // Cryptographically secure outside the simulator.
  virtual void generate_secret(MutableByteSpan output) = 0;

  // Returns a value in [0, bound).
  uint64_t draw_below(uint64_t bound) { return (*this)() % bound; }

  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

  // Returns a value in [minimum, maximum].
  Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(draw_below((maximum - minimum).count() + 1));
  }
};

}  // namespace caldera
