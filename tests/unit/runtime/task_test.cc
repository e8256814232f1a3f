#include <gtest/gtest.h>

#include "runtime/future.h"
#include "runtime/lazy_timer.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

class TaskTest : public testing::Test, public Clock {
 public:
  Instant get_time() const override { return now; }
  WallTime get_wall_time() const override { return {}; }

  void run_until_idle() {
    while (const auto deadline = scheduler.get_next_deadline()) {
      now = std::max(now, *deadline);
      scheduler.run_ready();
    }
  }

  Instant now;
  Scheduler scheduler{*this};
  Scheduler::Activation activation{scheduler};
  TaskScope scope;
};

Task<int> return_after(Duration delay, int value) {
  co_await sleep_for(delay);
  co_return value;
}

Task<> hold_permit(Semaphore& semaphore, int unit_count, std::vector<int>& grants) {
  const Semaphore::Permit permit = co_await semaphore.acquire(unit_count);
  grants.push_back(unit_count);
  co_await sleep_for(1s);
}

TEST_F(TaskTest, BackgroundWorkFollowsOutputAndTakesNoLongerThanTheForeground) {
  std::string order;
  const auto make_step = [&](char name) {
    return Callback([&, name] {
      order += name;
      now += 1ms;
    });
  };
  std::array background{make_step('1'), make_step('2'), make_step('3'), make_step('4')};
  for (Callback& step : background) {
    step.set_background(true);
    scheduler.schedule(step);
  }
  Callback output = make_step('o');
  Callback batch = make_step('b');
  scheduler.schedule_output(output);
  batch.schedule_last();
  scheduler.run_ready();
  EXPECT_EQ(order, "bo12");
  scheduler.run_ready();
  EXPECT_EQ(order, "bo123");
}

TEST_F(TaskTest, SustainedCoalescingAppliesToEachWaitUntilItsEnd) {
  scheduler.coalesce_wakeups_until(now + 1ms, {.event_count = 8, .max_delay = 100us});
  EXPECT_EQ(scheduler.take_wakeup_coalescing().event_count, 8);
  EXPECT_EQ(scheduler.take_wakeup_coalescing().event_count, 8);
  now += 1ms;
  scheduler.run_ready();
  EXPECT_EQ(scheduler.take_wakeup_coalescing().event_count, 1);
}

TEST_F(TaskTest, LazyTimerExpiresOnlyAtItsLastDeadline) {
  std::vector<Instant> expiry_times;
  LazyTimer timer([&] { expiry_times.push_back(now); });
  for (const auto& [first, last] : {std::pair(1s, 2s), std::pair(5s, 3s)}) {
    timer.set_deadline(Instant(first));
    timer.set_deadline(Instant(last));
    run_until_idle();
  }
  timer.set_deadline(Instant(6s));
  timer.clear_deadline();
  run_until_idle();
  EXPECT_EQ(expiry_times, (std::vector{Instant(2s), Instant(3s)}));
}

TEST_F(TaskTest, WaitForAllRunsTasksConcurrently) {
  std::vector<Task<int>> tasks;
  tasks.push_back(return_after(3s, 1));
  tasks.push_back(return_after(2s, 2));
  std::optional<std::vector<int>> result;
  scope.spawn(store_result(wait_for_all(std::move(tasks)), result));
  run_until_idle();
  EXPECT_EQ(result, (std::vector{1, 2}));
  EXPECT_EQ(now, Instant(3s));
}

TEST_F(TaskTest, DeadlineCancelsTheTaskAndItsTimer) {
  std::optional<std::optional<int>> result;
  scope.spawn(store_result(run_until_deadline(return_after(9s, 1), now + 1s), result));
  run_until_idle();
  EXPECT_EQ(result.value(), std::nullopt);
  EXPECT_EQ(now, Instant(1s));
}

TEST_F(TaskTest, SemaphoreGrantsInRequestOrderAfterACancellation) {
  Semaphore semaphore(4);
  std::vector<int> grants;
  TaskScope cancelled_scope;
  scope.spawn(hold_permit(semaphore, 2, grants));
  cancelled_scope.spawn(hold_permit(semaphore, 4, grants));
  scope.spawn(hold_permit(semaphore, 3, grants));
  scope.spawn(hold_permit(semaphore, 1, grants));
  cancelled_scope.cancel_all();
  run_until_idle();
  EXPECT_EQ(grants, (std::vector{2, 3, 1}));
}

TEST_F(TaskTest, FutureResumesItsWaiter) {
  const Future<int> future;
  std::optional<int> result;
  scope.spawn(store_result(future.wait(), result));
  future.set_value(7);
  EXPECT_EQ(result, std::nullopt);
  run_until_idle();
  EXPECT_EQ(result, 7);
}

}  // namespace
}  // namespace caldera
