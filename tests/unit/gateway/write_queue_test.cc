#include "gateway/write_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace caldera {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(WriteQueueTest, WakesTheConsumerOnceWhenItsMinimumIsReached) {
  int wakeup_count = 0;
  WriteQueue queue([&] { ++wakeup_count; });
  PendingWrite write{.block_count = 2};
  EXPECT_THAT(queue.take_writes(3, 100), IsEmpty());
  for (const int expected_count : {0, 1, 1}) {
    queue.add_writes({{&write}});
    EXPECT_EQ(wakeup_count, expected_count);
  }
}

TEST(WriteQueueTest, ReturnsTheOldestWritesUntilTheMaximumIsReached) {
  WriteQueue queue([] {});
  PendingWrite first{.block_count = 2};
  PendingWrite second{.block_count = 2};
  PendingWrite third{.block_count = 2};
  queue.add_writes({{&first, &second, &third}});
  EXPECT_THAT(queue.take_writes(1, 3), ElementsAre(&first, &second));
  EXPECT_THAT(queue.take_writes(3, 3), IsEmpty());
  EXPECT_THAT(queue.take_writes(2, 3), ElementsAre(&third));
}

}  // namespace
}  // namespace caldera
