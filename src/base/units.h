#pragma once

#include <concepts>
#include <cstdint>
#include <type_traits>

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

template <std::unsigned_integral T>
constexpr T subtract_saturating(T value, std::type_identity_t<T> amount) {
  return value < amount ? 0 : value - amount;
}

}  // namespace caldera
