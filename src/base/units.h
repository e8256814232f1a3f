#pragma once

#include <cstdint>

namespace caldera {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

constexpr uint64_t divide_round_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}

constexpr uint64_t round_up(uint64_t value, uint64_t multiple) {
  return divide_round_up(value, multiple) * multiple;
}

constexpr uint64_t round_down(uint64_t value, uint64_t multiple) {
  return value - value % multiple;
}

}  // namespace caldera
