#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstddef>

namespace caldera {

// An integer that does not convert to or from integers with another `Tag`.
template <typename Tag, typename Integer>
struct StrongId {
  Integer value = 0;

  constexpr StrongId() = default;
  constexpr explicit StrongId(Integer initial_value) : value(initial_value) {}

  constexpr StrongId operator+(Integer count) const { return StrongId(value + count); }
  constexpr Integer operator-(StrongId other) const { return value - other.value; }
  friend constexpr auto operator<=>(StrongId, StrongId) = default;
  friend size_t hash_value(StrongId id) { return id.value; }
};

}  // namespace caldera

template <typename Tag, typename Integer>
struct fmt::formatter<caldera::StrongId<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(caldera::StrongId<Tag, Integer> id, fmt::format_context& context) const {
    return fmt::formatter<Integer>::format(id.value, context);
  }
};
