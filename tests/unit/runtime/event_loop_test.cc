#include "runtime/uring/event_loop.h"

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "base/counters.h"
#include "runtime/future.h"

namespace caldera {
namespace {

Task<> sleep_briefly(Duration duration) { co_await sleep_for(duration); }

TEST(EventLoopTest, SleepsUntilDeadline) {
  const auto loop = EventLoop::create().value();
  const Instant start = get_time();
  loop->run(sleep_briefly(5ms));
  EXPECT_GE(get_time() - start, 5ms);
}

TEST(EventLoopTest, RunsPostedFunctionsInOrder) {
  const auto loop = EventLoop::create().value();
  int next_index = 0;
  const Future<int> final_index;
  const std::jthread poster([&] {
    for (int index = 0; index < 10000; ++index) {
      loop->post([&, index] { EXPECT_EQ(next_index++, index); });
    }
    loop->post([&] { final_index.set_value(next_index); });
  });
  EXPECT_EQ(loop->run(final_index.wait()), 10000);
}

TEST(EventLoopTest, CoalescedWakeupEndsAfterItsDelayWithTooFewEvents) {
  const auto loop = EventLoop::create().value();
  const Future<Instant> wakeup_time;
  loop->post([&] { wakeup_time.set_value(get_time()); });
  loop->get_scheduler().coalesce_next_wakeup({.event_count = 1000, .max_delay = 20ms});
  const Instant start = get_time();
  EXPECT_GE(loop->run(wakeup_time.wait()) - start, 20ms);
}

TEST(EventLoopTest, ResumesOnTerminationSignal) {
  const auto loop = EventLoop::create().value();
  loop->post([] { std::raise(SIGTERM); });
  loop->run(loop->wait_for_termination_signal());
  std::signal(SIGTERM, SIG_DFL);
  std::signal(SIGINT, SIG_DFL);
}

TEST(CountersTest, SumsLiveAndExitedThreads) {
  const Counter counter("test_events");
  const uint64_t initial_value = read_counters().at("test_events");
  counter.add(5);
  for (int index = 0; index < 3; ++index) {
    std::jthread([] { Counter("test_events").add(10); }).join();
  }
  EXPECT_EQ(read_counters().at("test_events") - initial_value, 35);
}

}  // namespace
}  // namespace caldera
