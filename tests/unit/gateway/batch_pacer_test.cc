#include "gateway/batch_pacer.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

Duration get_interval(size_t active_volume_count, Duration latency) {
  BatchPacer pacer;
  for (int count = 0; count < 1000; ++count) {
    pacer.record_latency(latency);
  }
  pacer.record_batch(
      {.volume_count = 1, .block_count = 1, .active_volume_count = active_volume_count});
  return pacer.get_next_batch_time() - Instant();
}

TEST(BatchPacerTest, ALoneVolumeNeverWaits) { EXPECT_EQ(get_interval(1, 3ms), 0ms); }

TEST(BatchPacerTest, TheIntervalOfManyVolumesFollowsTheLatency) {
  EXPECT_LT(get_interval(100, 500us), 1ms);
  EXPECT_GT(get_interval(100, 2ms), 2ms);
}

TEST(BatchPacerTest, TheIntervalShrinksAgainWhenWritesAreSlow) {
  EXPECT_GT(get_interval(100, 2500us), 3500us);
  EXPECT_EQ(get_interval(100, 4ms), 2500us);
}

TEST(BatchPacerTest, TheIntervalOfVerySlowWritesIsHalfOfTheirLatencyUpToTheMaximum) {
  EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(get_interval(100, 6ms)), 3ms);
  EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(get_interval(100, 1s)),
            BatchPacer::kMaxInterval);
  EXPECT_EQ(get_interval(2, 1s), 150us);
}

TEST(BatchPacerTest, DefersInputOnlyAfterALargeBatchOfManyVolumes) {
  BatchPacer pacer;
  std::vector<Instant> end_times;
  pacer.set_input_deferral(
      [&](Instant end_time, Duration /*period*/) { end_times.push_back(end_time); });
  pacer.record_batch({.volume_count = 8, .block_count = 256, .active_volume_count = 40});
  pacer.record_batch({.volume_count = 20, .block_count = 20, .active_volume_count = 40});
  EXPECT_TRUE(end_times.empty());
  pacer.record_batch({.volume_count = 30, .block_count = 100, .active_volume_count = 40});
  EXPECT_EQ(end_times, std::vector{pacer.get_next_batch_time()});
}

}  // namespace
}  // namespace caldera
