#pragma once

#include <cmath>
#include <initializer_list>
#include <ranges>

#include "runtime/random.h"

namespace caldera::simulation {

template <std::ranges::sized_range Range>
auto& draw_element(Random& random, Range& elements) {
  return *std::next(std::ranges::begin(elements), random.draw_below(std::ranges::size(elements)));
}

template <typename T>
T draw_one_of(Random& random, std::initializer_list<T> values) {
  return draw_element(random, values);
}

// Unlike std::shuffle, its result does not depend on the standard library.
template <std::ranges::random_access_range Range>
void shuffle_elements(Random& random, Range& elements) {
  for (size_t count = std::ranges::size(elements); count > 1; --count) {
    std::swap(elements[count - 1], elements[random.draw_below(count)]);
  }
}

// Returns a value in [minimum, maximum].
inline uint64_t draw_between(Random& random, uint64_t minimum, uint64_t maximum) {
  return minimum + random.draw_below(maximum - minimum + 1);
}

// Returns a value in [minimum, maximum] whose logarithm is uniformly distributed.
inline Duration draw_log_uniform(Random& random, Duration minimum, Duration maximum) {
  const double ratio = std::chrono::duration<double>(maximum) / minimum;
  return std::chrono::duration_cast<Duration>(minimum * std::pow(ratio, random.draw_fraction()));
}

}  // namespace caldera::simulation
