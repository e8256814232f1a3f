// Process-wide statistics of one kind of request, with a histogram of its duration.
#pragma once

#include "base/duration_histogram.h"

namespace caldera {

struct RequestTotals {
  DurationTotals durations;
  uint64_t byte_count = 0;  // Of successful requests.
  uint64_t error_count = 0;
};

// A set of Counters whose names start with `name`. Define it at namespace scope.
class RequestCounters {
 public:
  explicit RequestCounters(std::string_view name);

  void add(std::chrono::nanoseconds duration, uint64_t byte_count, bool is_successful) const;

  // Removes the counters of the set `name` from `values`, which may come from another process.
  static RequestTotals extract_totals(std::string_view name, CounterValues& values);

 private:
  DurationHistogram durations_;
  Counter bytes_;
  Counter errors_;
};

}  // namespace caldera
