#include "nbd/continuation_tracker.h"

#include <gtest/gtest.h>

namespace caldera::nbd {
namespace {

RequestHeader make_read(uint64_t offset, uint32_t length, uint16_t flags = kCommandContinuation) {
  return {.flags = flags,
          .type = std::to_underlying(Command::kRead),
          .cookie = 1,
          .offset = offset,
          .length = length};
}

TEST(ContinuationTrackerTest, AcceptsOneContinuationOfEachFullSlice) {
  ContinuationTracker tracker;
  EXPECT_FALSE(tracker.record_request(make_read(0, kMiB, 0)));
  EXPECT_FALSE(tracker.record_request(make_read(kMiB, kKiB, 0)));
  EXPECT_FALSE(tracker.record_request(make_read(2 * kMiB, kKiB)));
  EXPECT_TRUE(tracker.record_request(make_read(kMiB, kKiB)));
  EXPECT_FALSE(tracker.record_request(make_read(kMiB, kKiB)));
  EXPECT_FALSE(tracker.record_request(make_read(kMiB + kKiB, kKiB)));
}

TEST(ContinuationTrackerTest, StartsAnotherRequestAfterMaxPayloadSize) {
  ContinuationTracker tracker;
  for (uint64_t offset = 0; offset <= 2 * uint64_t{kMaxPayloadSize}; offset += kMiB) {
    EXPECT_EQ(tracker.record_request(make_read(offset, kMiB)), offset % kMaxPayloadSize != 0);
  }
}

}  // namespace
}  // namespace caldera::nbd
