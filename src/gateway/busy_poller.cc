#include "gateway/busy_poller.h"

#include <algorithm>

namespace caldera {
namespace {

constexpr int kMinPollingConfidence = 16;
constexpr int kMaxConfidence = 32;
constexpr int kLateEventPenalty = 4;

}  // namespace

void BusyPoller::record_event(bool is_only_request) {
  const Instant now = get_cached_time();
  const int change = now < deadline_ ? 1 : -kLateEventPenalty;
  confidence_ = is_only_request ? std::clamp(confidence_ + change, 0, kMaxConfidence) : 0;
  deadline_ = now + kMaxPollDuration;
  run();
}

void BusyPoller::run() {
  if (confidence_ >= kMinPollingConfidence && get_cached_time() < deadline_) {
    Scheduler::get_current().schedule_after_poll(*this);
  }
}

}  // namespace caldera
