#include "base/request_counters.h"

#include <fmt/format.h>

namespace caldera {

RequestCounters::RequestCounters(std::string_view name)
    : durations_(name),
      bytes_(fmt::format("{}_bytes", name)),
      errors_(fmt::format("{}_errors", name)) {}

void RequestCounters::add(std::chrono::nanoseconds duration, uint64_t byte_count,
                          bool is_successful) const {
  durations_.add(duration);
  is_successful ? bytes_.add(byte_count) : errors_.add();
}

RequestTotals RequestCounters::extract_totals(std::string_view name, CounterValues& values) {
  return {.durations = DurationHistogram::extract_totals(name, values),
          .byte_count = extract_counter(fmt::format("{}_bytes", name), values),
          .error_count = extract_counter(fmt::format("{}_errors", name), values)};
}

}  // namespace caldera
