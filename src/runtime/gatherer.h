#pragma once

#include "base/scope_exit.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

// Lets requests that arrive at nearly the same time share one wakeup and one disk write.
class Gatherer {
 public:
  explicit Gatherer(Duration window) : window_(window) {}

  // A request that `opens_window` waits for that long, and so do those that arrive meanwhile.
  // Requests resume in the order of their arrival.
  Task<> wait_for_others(bool opens_window) {
    if (waiter_count_ == 0) {
      if (!opens_window) {
        co_return;
      }
      window_end_ = get_time() + window_;
      Scheduler::get_current().defer_input_until(window_end_);
    }
    ++waiter_count_;
    const ScopeExit leave([this] { --waiter_count_; });
    co_await sleep_until(window_end_);
  }

 private:
  Duration window_;
  Instant window_end_;
  size_t waiter_count_ = 0;
};

}  // namespace caldera
