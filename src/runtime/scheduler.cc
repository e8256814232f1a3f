#include "runtime/scheduler.h"

#include <utility>

#include "base/assert.h"

namespace caldera {
namespace {

thread_local Scheduler* current_scheduler = nullptr;

}  // namespace

Scheduler::Activation::Activation(Scheduler& scheduler)
    : previous_(std::exchange(current_scheduler, &scheduler)) {}

Scheduler::Activation::~Activation() { current_scheduler = previous_; }

Scheduler& Scheduler::get_current() {
  CALDERA_ASSERT(current_scheduler != nullptr);
  return *current_scheduler;
}

void Scheduler::schedule(Runnable& runnable) {
  runnable.cancel();
  ready_.push_back(runnable);
}

void Scheduler::schedule_last(Runnable& runnable) {
  runnable.cancel();
  last_.push_back(runnable);
}

void Scheduler::schedule_after_poll(Runnable& runnable) {
  runnable.cancel();
  after_poll_.push_back(runnable);
}

void Scheduler::schedule_at(Runnable& runnable, Instant deadline) {
  runnable.set_base_hook::unlink();
  runnable.deadline_ = deadline;
  timers_.insert(runnable);
}

void Scheduler::run_ready() {
  const Activation activation(*this);
  ready_.splice(ready_.end(), after_poll_);
  const Instant now = clock_.get_time();
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) {
    schedule(*timers_.begin());
  }
  while (!ready_.empty() || !last_.empty()) {
    Runnable& runnable = ready_.empty() ? last_.front() : ready_.front();
    runnable.cancel();
    runnable.run();
  }
}

std::optional<Instant> Scheduler::get_next_deadline() const {
  if (!ready_.empty() || !last_.empty() || !after_poll_.empty()) {
    return Instant::min();
  }
  return timers_.empty() ? std::nullopt : std::optional(timers_.begin()->deadline_);
}

}  // namespace caldera
