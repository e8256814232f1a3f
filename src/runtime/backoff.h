#pragma once

#include <algorithm>
#include <cstddef>

#include "runtime/clock.h"

namespace caldera {

// Exponential backoff.
struct Backoff {
  Duration min_delay;
  Duration max_delay;

  // Returns 0 if `failure_count` is 0, then `min_delay`, which each further failure doubles.
  constexpr Duration get_delay(size_t failure_count) const {
    Duration delay = Duration::zero();
    for (; failure_count > 0 && delay < max_delay; --failure_count) {
      delay = std::max(2 * delay, min_delay);
    }
    return std::min(delay, max_delay);
  }
};

}  // namespace caldera
