#pragma once

#include "support/event_queue.h"

namespace caldera {

// One process's clock: virtual time with an offset and a constant rate error.
class SimulatedClock final : public Clock {
 public:
  SimulatedClock(const EventQueue& events, Duration offset, double rate)
      : events_(events), origin_(offset), rate_(rate) {}

  Instant get_time() const override { return to_local_time(events_.get_time()); }
  WallTime get_wall_time() const override { return wall_origin_ + (get_time() - origin_); }

  void shift_wall_time(Duration shift) { wall_origin_ += shift; }

  // Lets a paused process continue at `time`, as if its clock had stopped then.
  void set_time(Instant time) { origin_ += time - get_time(); }

  // Returns a virtual time at which get_time() has just reached `local_time`.
  Instant to_virtual_time(Instant local_time) const {
    if (local_time <= origin_) {
      return {};
    }
    if (local_time - origin_ > kHorizon) {
      return Instant::max();
    }
    Instant time(std::chrono::duration_cast<Duration>((local_time - origin_) / rate_));
    while (to_local_time(time) < local_time) {
      time += 1ns;
    }
    return time;
  }

 private:
  static constexpr Duration kHorizon = std::chrono::years(100);

  Instant to_local_time(Instant time) const {
    return origin_ + std::chrono::duration_cast<Duration>(time.time_since_epoch() * rate_);
  }

  const EventQueue& events_;
  Instant origin_;
  double rate_;
  WallTime wall_origin_ = std::chrono::sys_days(std::chrono::year(2025) / 1 / 1);
};

}  // namespace caldera
