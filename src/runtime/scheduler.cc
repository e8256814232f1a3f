#include "runtime/scheduler.h"

namespace caldera {
namespace {

void run_first(IntrusiveList<Runnable>& queue) {
  Runnable& runnable = queue.front();
  runnable.cancel();
  runnable.run();
}

}  // namespace

Scheduler::Activation::Activation(Scheduler& scheduler)
    : previous_(std::exchange(current_, &scheduler)) {
  scheduler.read_clock();
}

Scheduler::Activation::~Activation() { current_ = previous_; }

void Scheduler::enqueue(Runnable& runnable, IntrusiveList<Runnable>& foreground_queue) {
  runnable.cancel();
  (runnable.is_background_ ? background_ : foreground_queue).push_back(runnable);
}

void Scheduler::schedule(Runnable& runnable) { enqueue(runnable, ready_); }

void Scheduler::schedule_last(Runnable& runnable) { enqueue(runnable, last_); }

void Scheduler::schedule_output(Runnable& runnable) { enqueue(runnable, output_); }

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
  const Instant start_time = cached_time_;
  while (!after_poll_.empty()) {
    schedule(after_poll_.front());
  }
  while (!timers_.empty() && timers_.begin()->deadline_ <= start_time) {
    schedule(*timers_.begin());
  }
  run_foreground();
  if (background_.empty()) {
    return;
  }
  const Instant deadline = start_time + 2 * (read_clock() - start_time);
  do {
    run_first(background_);
    run_foreground();
  } while (!background_.empty() && read_clock() < deadline);
}

void Scheduler::run_foreground() {
  while (true) {
    if (!ready_.empty()) {
      run_first(ready_);
    } else if (!last_.empty()) {
      run_first(last_);
    } else if (!output_.empty()) {
      run_first(output_);
    } else {
      return;
    }
  }
}

std::optional<Instant> Scheduler::get_next_deadline() const {
  if (!ready_.empty() || !last_.empty() || !output_.empty() || !background_.empty() ||
      !after_poll_.empty()) {
    return Instant::min();
  }
  return timers_.empty() ? std::nullopt : std::optional(timers_.begin()->deadline_);
}

}  // namespace caldera
