#include "gateway/busy_poller.h"

#include <gtest/gtest.h>

#include "support/simulator.h"

namespace caldera {
namespace {

class BusyPollerTest : public testing::Test {
 protected:
  // Returns whether the thread polls after 100 events at `interval`.
  bool is_polling_after_events(Duration interval, bool is_only_request = true) {
    for (int count = 0; count < 100; ++count) {
      simulator.run_for(interval);
      process.execute([&] {
        get_time();
        poller.record_event(is_only_request);
      });
    }
    return poller.is_polling();
  }

  Simulator simulator{1};
  Process& process = simulator.add_process("gateway");
  BusyPoller poller;
};

TEST_F(BusyPollerTest, PollsOnlyWhileDependentReadsFollowQuickly) {
  EXPECT_TRUE(is_polling_after_events(BusyPoller::kMaxPollDuration / 2));
  simulator.run_for(2 * BusyPoller::kMaxPollDuration);
  EXPECT_FALSE(poller.is_polling());
  EXPECT_FALSE(is_polling_after_events(2 * BusyPoller::kMaxPollDuration));
}

TEST_F(BusyPollerTest, NeverPollsBesideOtherRequests) {
  EXPECT_FALSE(is_polling_after_events(BusyPoller::kMaxPollDuration / 2, false));
}

}  // namespace
}  // namespace caldera
