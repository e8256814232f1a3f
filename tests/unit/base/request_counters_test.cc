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
  counters.add(*RequestCounters::get_bucket_bound(5), 8, true);
  counters.add(1h, 16, false);

  CounterValues values = read_counters();
  const RequestTotals totals = RequestCounters::extract_totals("example", values);
  std::array<uint64_t, kDurationBucketCount> expected{2, 1, 0, 0, 0, 1};
  expected.back() = 1;
  EXPECT_EQ(totals.bucket_counts, expected);
  EXPECT_EQ(totals.duration, 1h + 64us + 64001ns + 2048us);
  EXPECT_EQ(totals.byte_count, 15);
  EXPECT_EQ(totals.error_count, 1);
  EXPECT_FALSE(values.contains("example_bytes"));
}

}  // namespace
}  // namespace caldera
