// Process-wide statistics of one kind of request, with a histogram of its duration.
#pragma once

#include <array>
#include <chrono>
#include <optional>
#include <vector>

#include "base/counters.h"

namespace caldera {

inline constexpr size_t kDurationBucketCount = 19;

struct RequestTotals {
  std::array<uint64_t, kDurationBucketCount> bucket_counts{};  // Each request is in one bucket.
  std::chrono::nanoseconds duration{};
  uint64_t byte_count = 0;  // Of successful requests.
  uint64_t error_count = 0;
};

// A set of Counters whose names start with `name`. Define it at namespace scope.
class RequestCounters {
 public:
  explicit RequestCounters(std::string_view name);

  void add(std::chrono::nanoseconds duration, uint64_t byte_count, bool is_successful) const;

  // Returns the longest duration in a bucket: 64 us for the first, and twice as long for each next
  // one. The last has no bound.
  static std::optional<std::chrono::nanoseconds> get_bucket_bound(size_t index);

  // Removes the counters of the set `name` from `values`, which may come from another process.
  static RequestTotals extract_totals(std::string_view name, CounterValues& values);

 private:
  std::vector<Counter> buckets_;
  Counter nanoseconds_;
  Counter bytes_;
  Counter errors_;
};

}  // namespace caldera
