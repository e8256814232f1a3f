#pragma once

#include <functional>

#include "runtime/scheduler.h"

namespace caldera {

// A timer for a deadline that changes often and rarely expires. Postponing or clearing it is one
// store, at the cost of one wakeup at the former deadline. Destruction cancels it.
class LazyTimer final : private Runnable {
 public:
  explicit LazyTimer(std::function<void()> handle_expiry)
      : handle_expiry_(std::move(handle_expiry)) {}

  using Runnable::set_background;

  // Instant::max() unless it is set. Expiry clears it.
  Instant get_deadline() const { return expiry_time_; }
  bool is_set() const { return expiry_time_ != Instant::max(); }

  void set_deadline(Instant deadline) {
    expiry_time_ = deadline;
    if (deadline < wakeup_time_) {
      wakeup_time_ = deadline;
      Scheduler::get_current().schedule_at(*this, deadline);
    }
  }

  void clear_deadline() { expiry_time_ = Instant::max(); }

 private:
  void run() override {
    wakeup_time_ = Instant::max();
    if (expiry_time_ > get_cached_time()) {
      set_deadline(expiry_time_);
    } else {
      clear_deadline();
      handle_expiry_();
    }
  }

  Instant expiry_time_ = Instant::max();
  Instant wakeup_time_ = Instant::max();
  std::function<void()> handle_expiry_;
};

}  // namespace caldera
