#include "base/request_counters.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

namespace caldera {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kFirstBucketBound = std::chrono::microseconds(64);

std::string get_bucket_name(std::string_view name, size_t index) {
  return fmt::format("{}_bucket_{:02}", name, index);
}

uint64_t extract_value(CounterValues& values, const std::string& name) {
  const auto node = values.extract(name);
  return node ? node.mapped() : 0;
}

}  // namespace

RequestCounters::RequestCounters(std::string_view name)
    : nanoseconds_(fmt::format("{}_nanoseconds", name)),
      bytes_(fmt::format("{}_bytes", name)),
      errors_(fmt::format("{}_errors", name)) {
  for (size_t index = 0; index < kDurationBucketCount; ++index) {
    buckets_.emplace_back(get_bucket_name(name, index));
  }
}

void RequestCounters::add(nanoseconds duration, uint64_t byte_count, bool is_successful) const {
  const uint64_t multiple = (duration - nanoseconds(1)) / kFirstBucketBound;
  buckets_[std::min<size_t>(std::bit_width(multiple), kDurationBucketCount - 1)].add();
  nanoseconds_.add(duration.count());
  is_successful ? bytes_.add(byte_count) : errors_.add();
}

std::optional<nanoseconds> RequestCounters::get_bucket_bound(size_t index) {
  return index + 1 < kDurationBucketCount ? std::optional(kFirstBucketBound * (1 << index))
                                          : std::nullopt;
}

RequestTotals RequestCounters::extract_totals(std::string_view name, CounterValues& values) {
  RequestTotals totals{
      .duration = nanoseconds(extract_value(values, fmt::format("{}_nanoseconds", name))),
      .byte_count = extract_value(values, fmt::format("{}_bytes", name)),
      .error_count = extract_value(values, fmt::format("{}_errors", name))};
  for (size_t index = 0; index < kDurationBucketCount; ++index) {
    totals.bucket_counts[index] = extract_value(values, get_bucket_name(name, index));
  }
  return totals;
}

}  // namespace caldera
