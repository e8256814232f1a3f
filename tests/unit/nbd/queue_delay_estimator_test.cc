#include "nbd/queue_delay_estimator.h"

#include <gtest/gtest.h>

namespace caldera::nbd {
namespace {

TEST(QueueDelayEstimatorTest, WriteThatWaitedForAnOutageExtendsNoLaterTimeout) {
  QueueDelayEstimator estimator;
  const Instant start_time;
  estimator.record_write(start_time, start_time + 6s);
  EXPECT_GT(estimator.get_timeout_extension(start_time + 6s), 0s);

  const Instant later_time = start_time + 14s;
  EXPECT_EQ(estimator.get_timeout_extension(later_time), 0s);
  estimator.record_write(later_time, later_time + 1ms);
  EXPECT_EQ(estimator.get_timeout_extension(later_time + 1ms), 0s);
}

}  // namespace
}  // namespace caldera::nbd
