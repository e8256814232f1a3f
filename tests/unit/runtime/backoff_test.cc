#include "runtime/backoff.h"

#include <gtest/gtest.h>

namespace caldera {
namespace {

TEST(BackoffTest, DoublesFromTheMinimumToTheMaximum) {
  constexpr Backoff kBackoff{.min_delay = 10ms, .max_delay = 35ms};
  EXPECT_EQ(kBackoff.get_delay(0), 0ms);
  EXPECT_EQ(kBackoff.get_delay(1), 10ms);
  EXPECT_EQ(kBackoff.get_delay(2), 20ms);
  EXPECT_EQ(kBackoff.get_delay(3), 35ms);
  EXPECT_EQ(kBackoff.get_delay(SIZE_MAX), 35ms);
}

}  // namespace
}  // namespace caldera
