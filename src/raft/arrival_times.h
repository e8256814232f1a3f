#pragma once

#include <deque>

#include "raft/log.h"
#include "runtime/clock.h"

namespace caldera::raft {

// The times at which a follower has received the entries that it has not applied. It may apply them
// much later, such as after the next election.
class ArrivalTimes {
 public:
  // Call after a message with entries.
  void record_arrival(const Log& log, Instant now) {
    if (arrivals_.empty() || arrivals_.back().last_index != log.get_last_index() ||
        arrivals_.back().last_term != log.get_last_term()) {
      arrivals_.push_back({log.get_last_index(), log.get_last_term(), now});
    }
  }

  // Returns an upper bound for the arrival of the entry at `index`, or Instant::max(). `index` must
  // exceed the log's prefix index, and must not decrease.
  Instant take_arrival_time(const Log& log, uint64_t index) {
    for (; !arrivals_.empty(); arrivals_.pop_front()) {
      const Arrival& arrival = arrivals_.front();
      // Two logs with a common entry also have all earlier entries in common.
      if (arrival.last_index >= index && log.has_entry(arrival.last_index, arrival.last_term)) {
        return arrival.time;
      }
    }
    return Instant::max();
  }

 private:
  struct Arrival {
    uint64_t last_index;
    uint64_t last_term;
    Instant time;
  };

  std::deque<Arrival> arrivals_;
};

}  // namespace caldera::raft
