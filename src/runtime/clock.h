#pragma once

#include <chrono>

namespace caldera {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::sys_time<Duration>;

class Clock {
 public:
  virtual ~Clock() = default;

  // Monotonic, and advances while the process or the machine is suspended. Never cached: read
  // leases depend on it.
  virtual Instant get_time() const = 0;

  // Calendar time, which may jump. For display and schedules only.
  virtual WallTime get_wall_time() const = 0;
};

}  // namespace caldera
