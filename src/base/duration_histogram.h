// Process-wide histograms of durations, stored as Counters so that they travel with them.
#pragma once

#include <array>
#include <chrono>
#include <optional>
#include <vector>

#include "base/counters.h"

namespace caldera {

inline constexpr size_t kDurationBucketCount = 19;

// The contents of a DurationHistogram.
struct DurationTotals {
  uint64_t get_count() const;

  // Returns the bound of the bucket that holds the quantile `fraction`; 0 if empty. For the last
  // bucket, it returns twice the previous bound.
  std::chrono::nanoseconds get_quantile(double fraction) const;

  DurationTotals& operator+=(const DurationTotals& other);

  std::array<uint64_t, kDurationBucketCount> bucket_counts{};  // Each duration is in one bucket.
  std::chrono::nanoseconds sum{};
};

// A set of Counters whose names start with `name`. Define it at namespace scope.
class DurationHistogram {
 public:
  explicit DurationHistogram(std::string_view name);

  void add(std::chrono::nanoseconds duration) const;

  // Returns the longest duration in a bucket: 64 us for the first, and twice as long for each next
  // one. The last has no bound.
  static std::optional<std::chrono::nanoseconds> get_bucket_bound(size_t index);

  // Removes the counters of the histogram `name` from `values`, which may come from another
  // process.
  static DurationTotals extract_totals(std::string_view name, CounterValues& values);

  // Removes the counters of all empty buckets, which extract_totals() does not need.
  static void erase_empty_buckets(CounterValues& values);

 private:
  std::vector<Counter> buckets_;
  Counter nanoseconds_;
};

// The durations of one stage of a request or job. docs/monitoring.md lists the stages.
class StageHistogram : public DurationHistogram {
 public:
  explicit StageHistogram(std::string_view stage);

  // Removes all stages from `values`, and returns those that have a duration, by stage.
  static std::map<std::string, DurationTotals> extract_stages(CounterValues& values);
};

}  // namespace caldera
