#pragma once

#include "runtime/scheduler.h"

namespace caldera {

// Keeps a thread from sleeping while its only work is one client's chain of dependent reads, and
// both that client and the storage nodes answer within kMaxPollDuration. This saves two of the five
// wakeups of each read. See journal/read-path.md.
class BusyPoller final : private Runnable {
 public:
  static constexpr Duration kMaxPollDuration = 300us;

  // Records the start or the end of a read. `is_only_request` is whether the thread has had no
  // other request in progress since the last call.
  void record_event(bool is_only_request);

  bool is_polling() const { return is_pending(); }

 private:
  void run() override;

  Instant deadline_;
  int confidence_ = 0;  // Rises with each event before `deadline_`.
};

}  // namespace caldera
