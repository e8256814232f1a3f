// Awaitables for time and for conditions. A notification never resumes a coroutine inline: it
// queues the coroutine, so the notifier is not re-entered.
#pragma once

#include <coroutine>

#include "runtime/scheduler.h"

namespace caldera {

// Base of the awaitables that a Scheduler resumes.
class Waiter : public Runnable {
 public:
  bool await_ready() const noexcept { return false; }
  void await_resume() const noexcept {}
  void run() final { handle_.resume(); }

 protected:
  Scheduler& record_suspension(std::coroutine_handle<> handle) {
    handle_ = handle;
    return Scheduler::get_current();
  }

 private:
  std::coroutine_handle<> handle_;
};

class [[nodiscard]] SleepAwaiter final : public Waiter {
 public:
  explicit SleepAwaiter(Instant deadline) : wake_time_(deadline) {}
  void await_suspend(std::coroutine_handle<> handle) {
    record_suspension(handle).schedule_at(*this, wake_time_);
  }

 private:
  Instant wake_time_;
};

class [[nodiscard]] YieldAwaiter final : public Waiter {
 public:
  void await_suspend(std::coroutine_handle<> handle) {
    record_suspension(handle).schedule_after_poll(*this);
  }
};

class [[nodiscard]] RequeueAwaiter final : public Waiter {
 public:
  void await_suspend(std::coroutine_handle<> handle) { record_suspension(handle).schedule(*this); }
};

inline SleepAwaiter sleep_until(Instant deadline) { return SleepAwaiter(deadline); }
inline SleepAwaiter sleep_for(Duration duration) { return SleepAwaiter(get_time() + duration); }

// Lets the loop poll for I/O. Long computations await this every few hundred microseconds.
inline YieldAwaiter yield_to_loop() { return {}; }

// Resumes after the coroutines that are ready now, within the same loop iteration.
inline RequeueAwaiter yield_to_ready_tasks() { return {}; }

// A condition variable for coroutines: `while (!condition) co_await queue.wait();`
class WaitQueue {
 public:
  class [[nodiscard]] Awaiter final : public Waiter {
   public:
    Awaiter(WaitQueue& queue, Instant deadline) : queue_(queue), wake_time_(deadline) {}
    void await_suspend(std::coroutine_handle<> handle) {
      Scheduler& scheduler = record_suspension(handle);
      queue_.add_waiter(*this);
      if (wake_time_ != Instant::max()) {
        scheduler.schedule_at(*this, wake_time_);
      }
    }

   private:
    WaitQueue& queue_;
    Instant wake_time_;
  };

  Awaiter wait() { return {*this, Instant::max()}; }

  // Resumes after a notification or at `deadline`, whichever is first.
  Awaiter wait_until(Instant deadline) { return {*this, deadline}; }
  Awaiter wait_for(Duration timeout) { return {*this, get_time() + timeout}; }

  // Makes the next notification schedule `waiter` on the current Scheduler.
  void add_waiter(Runnable& waiter) {
    waiter.ListHook::unlink();
    waiter.scheduler_ = &Scheduler::get_current();
    waiters_.push_back(waiter);
  }

  void notify_all() {
    while (!waiters_.empty()) {
      waiters_.front().scheduler_->schedule(waiters_.front());
    }
  }

 private:
  IntrusiveList<Runnable> waiters_;
};

}  // namespace caldera
