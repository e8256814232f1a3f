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

  // `idle_time` is present if the guest has just replaced its connection to an earlier process. It
  // is the last time at which the guest is known to have had no unanswered request.
  explicit RequestClock(std::optional<Instant> idle_time);

  // Call when any request arrives. A guest resends all of its requests together.
  void record_request();
  void begin_read();
  void end_read();

  Instant get_earliest_request_time() const;

 private:
  Task<> record_ticks();

  std::optional<Instant> idle_time_;  // The bound for requests before `resend_deadline_`.
  Instant resend_deadline_ = Instant::max();
  size_t pending_read_count_ = 0;
  // Oldest first. The event loop reads the input that a pause has delayed within two ticks.
  std::array<Instant, 3> tick_times_;
  TaskScope ticker_;
};

}  // namespace caldera::nbd
