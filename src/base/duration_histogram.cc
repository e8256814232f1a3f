#include "base/duration_histogram.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <numeric>

namespace caldera {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kFirstBucketBound = std::chrono::microseconds(64);
constexpr std::string_view kStagePrefix = "stage_";
constexpr std::string_view kBucketInfix = "_bucket_";
constexpr std::string_view kSumSuffix = "_nanoseconds";

std::string get_bucket_name(std::string_view name, size_t index) {
  return fmt::format("{}{}{:02}", name, kBucketInfix, index);
}

std::string get_sum_name(std::string_view name) { return fmt::format("{}{}", name, kSumSuffix); }

}  // namespace

uint64_t DurationTotals::get_count() const {
  return std::reduce(bucket_counts.begin(), bucket_counts.end());
}

nanoseconds DurationTotals::get_quantile(double fraction) const {
  const double rank = fraction * static_cast<double>(get_count());
  uint64_t count = 0;
  for (size_t index = 0; index < kDurationBucketCount; ++index) {
    count += bucket_counts[index];
    if (count > 0 && static_cast<double>(count) >= rank) {
      return kFirstBucketBound * (1 << index);
    }
  }
  return {};
}

DurationTotals& DurationTotals::operator+=(const DurationTotals& other) {
  std::ranges::transform(bucket_counts, other.bucket_counts, bucket_counts.begin(), std::plus());
  sum += other.sum;
  return *this;
}

DurationHistogram::DurationHistogram(std::string_view name) : nanoseconds_(get_sum_name(name)) {
  for (size_t index = 0; index < kDurationBucketCount; ++index) {
    buckets_.emplace_back(get_bucket_name(name, index));
  }
}

void DurationHistogram::add(nanoseconds duration) const {
  const uint64_t multiple = (duration - nanoseconds(1)) / kFirstBucketBound;
  buckets_[std::min<size_t>(std::bit_width(multiple), kDurationBucketCount - 1)].add();
  nanoseconds_.add(duration.count());
}

std::optional<nanoseconds> DurationHistogram::get_bucket_bound(size_t index) {
  return index + 1 < kDurationBucketCount ? std::optional(kFirstBucketBound * (1 << index))
                                          : std::nullopt;
}

DurationTotals DurationHistogram::extract_totals(std::string_view name, CounterValues& values) {
  DurationTotals totals{.sum = nanoseconds(extract_counter(get_sum_name(name), values))};
  for (size_t index = 0; index < kDurationBucketCount; ++index) {
    totals.bucket_counts[index] = extract_counter(get_bucket_name(name, index), values);
  }
  return totals;
}

void DurationHistogram::erase_empty_buckets(CounterValues& values) {
  std::erase_if(values, [](const auto& value) {
    return value.second == 0 && value.first.contains(kBucketInfix);
  });
}

StageHistogram::StageHistogram(std::string_view stage)
    : DurationHistogram(fmt::format("{}{}", kStagePrefix, stage)) {}

std::map<std::string, DurationTotals> StageHistogram::extract_stages(CounterValues& values) {
  std::vector<std::string> names;
  for (const auto& [name, value] : values) {
    if (name.starts_with(kStagePrefix) && name.ends_with(kSumSuffix)) {
      names.push_back(name.substr(0, name.size() - kSumSuffix.size()));
    }
  }
  std::map<std::string, DurationTotals> stages;
  for (const std::string& name : names) {
    if (const DurationTotals totals = extract_totals(name, values); totals.get_count() > 0) {
      stages.emplace(name.substr(kStagePrefix.size()), totals);
    }
  }
  std::erase_if(values, [](const auto& value) { return value.first.starts_with(kStagePrefix); });
  return stages;
}

}  // namespace caldera
