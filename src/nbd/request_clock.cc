#include "nbd/request_clock.h"

#include <algorithm>

namespace caldera::nbd {
namespace {

// QEMU queues further requests until one of this many has a reply.
constexpr size_t kMaxPendingRequestCount = 16;
// A request that fills the queue this long after a reply has not waited for it.
constexpr Duration kMaxRefillDelay = 100ms;

}  // namespace

RequestClock::RequestClock(std::optional<Instant> idle_time) : idle_time_(idle_time) {
  tick_times_.fill(get_time());
  ticker_.spawn(record_ticks());
}

void RequestClock::record_request(size_t pending_count) {
  resend_deadline_ = std::min(resend_deadline_, get_time() + kMaxResendDelay);
  is_queue_draining_ = pending_count >= kMaxPendingRequestCount;
  if (is_queue_draining_) {
    queue_full_time_ = get_issue_time(kMaxRefillDelay);
    reply_time_.reset();
  }
}

void RequestClock::record_reply() {
  if (is_queue_draining_ || !reply_time_) {
    reply_time_ = get_time();
  }
}

Instant RequestClock::get_earliest_request_time() const { return get_issue_time(kMaxResendDelay); }

Instant RequestClock::get_issue_time(Duration max_delay) const {
  const Instant send_time = get_send_time();
  const bool may_be_queued =
      queue_full_time_ && send_time - reply_time_.value_or(send_time) < max_delay;
  return may_be_queued ? std::min(send_time, queue_full_time_.value()) : send_time;
}

Instant RequestClock::get_send_time() const {
  const auto is_pause = [](Instant start, Instant end) { return end - start > 2 * kTickInterval; };
  const Instant now = get_time();
  const auto pause_start = std::ranges::adjacent_find(tick_times_, is_pause);
  Instant time = is_pause(tick_times_.back(), now) ? tick_times_.back() : now;
  if (pause_start != tick_times_.end()) {
    time = *pause_start;
  }
  return idle_time_ && time < resend_deadline_ ? *idle_time_ : time;
}

Task<> RequestClock::record_ticks() {
  while (true) {
    co_await sleep_for(kTickInterval);
    std::shift_left(tick_times_.begin(), tick_times_.end(), 1);
    tick_times_.back() = get_time();
  }
}

}  // namespace caldera::nbd
