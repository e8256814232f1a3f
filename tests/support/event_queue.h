#pragma once

#include <functional>
#include <vector>

#include "runtime/clock.h"

namespace caldera {

// Virtual time, and the network and disk events that are due in it. Events with equal times run in
// the order in which they were scheduled.
class EventQueue {
 public:
  Instant get_time() const { return now_; }

  // Returns Instant::max() if the queue is empty.
  Instant get_next_time() const { return events_.empty() ? Instant::max() : events_.front().time; }

  void schedule_at(Instant time, std::move_only_function<void()> action);

  // Sets the time, which must not pass get_next_time(), and runs the events that are due.
  void advance_to(Instant time);

 private:
  struct Event {
    Instant time;
    uint64_t sequence;
    std::move_only_function<void()> action;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  Instant now_;
  uint64_t next_sequence_ = 0;
  std::vector<Event> events_;  // A min-heap.
};

}  // namespace caldera
