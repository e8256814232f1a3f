#include "base/request_counters.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

using namespace std::chrono_literals;

TEST(RequestCountersTest, BucketBoundsAreInclusive) {
  const RequestCounters counters("example");
  counters.add(0ns, 1, true);
  counters.add(64us, 2, true);
  counters.add(64001ns, 4, true);
  counters.add(*DurationHistogram::get_bucket_bound(5), 8, true);
  counters.add(1h, 16, false);

  CounterValues values = read_counters();
  const RequestTotals totals = RequestCounters::extract_totals("example", values);
  std::array<uint64_t, kDurationBucketCount> expected{2, 1, 0, 0, 0, 1};
  expected.back() = 1;
  EXPECT_EQ(totals.durations.bucket_counts, expected);
  EXPECT_EQ(totals.durations.sum, 1h + 64us + 64001ns + 2048us);
  EXPECT_EQ(totals.byte_count, 15);
  EXPECT_EQ(totals.error_count, 1);
  EXPECT_FALSE(values.contains("example_bytes"));
}

TEST(StageHistogramTest, ExtractsOnlyStagesWithDurations) {
  const StageHistogram used("used");
  const StageHistogram unused("unused");
  used.add(100us);
  used.add(300us);

  CounterValues values = read_counters();
  const auto stages = StageHistogram::extract_stages(values);
  ASSERT_EQ(stages.size(), 1);
  EXPECT_EQ(stages.at("used").get_count(), 2);
  EXPECT_EQ(stages.at("used").sum, 400us);
  EXPECT_EQ(stages.at("used").get_quantile(0.5), 128us);
  EXPECT_EQ(stages.at("used").get_quantile(0.99), 512us);
  EXPECT_FALSE(values.contains("stage_unused_nanoseconds"));
}

}  // namespace
}  // namespace caldera
