#pragma once

#include <array>
#include <optional>

#include "runtime/task_scope.h"

namespace caldera::nbd {

// Bounds the time at which a local guest has issued a request that arrives now. That precedes the
// arrival if this process has been paused, if the guest resends what an earlier process lost, or if
// the request has waited in the guest for the reply to another one.
class RequestClock {
 public:
  static constexpr Duration kTickInterval = 25ms;
  // Counted from the connection's first request, since a guest can be stopped during its handshake.
  static constexpr Duration kMaxResendDelay = 2s;

  // `idle_time` is present if the guest has just replaced its connection to an earlier process. It
  // is the last time at which the guest is known to have had no unanswered request.
  explicit RequestClock(std::optional<Instant> idle_time);

  // Call when any request arrives: see BlockDevice. A guest resends all of its requests together.
  void record_request(size_t pending_count);

  void record_reply();  // To any part of a read.

  Instant get_earliest_request_time() const;

 private:
  Instant get_send_time() const;
  // A request may have been queued if it was sent within `max_delay` of a reply.
  Instant get_issue_time(Duration max_delay) const;
  Task<> record_ticks();

  std::optional<Instant> idle_time_;
  Instant resend_deadline_ = Instant::max();
  // The time of the request that has last filled the guest's queue, and that of the last reply
  // since.
  std::optional<Instant> queue_full_time_;
  std::optional<Instant> reply_time_;
  bool is_queue_draining_ = false;  // No request has arrived since it was full.
  // Oldest first. The event loop reads the input that a pause has delayed within two ticks.
  std::array<Instant, 3> tick_times_;
  TaskScope ticker_;
};

}  // namespace caldera::nbd
