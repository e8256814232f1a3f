#pragma once

#include <cerrno>
#include <thread>

#include "runtime/clock.h"

namespace caldera::uring {

// Repeats `acquire` while it returns false with an errno that means "in use", and returns its last
// result. The io_uring of a killed process keeps its sockets and locks for a moment after its exit.
// It blocks the thread, so it is only for the start of a process.
bool acquire_when_released(const auto& acquire) {
  constexpr Duration kTimeout = 3s;
  constexpr Duration kRetryDelay = 5ms;
  for (Duration waited{}; !acquire(); waited += kRetryDelay) {
    if (waited >= kTimeout || (errno != EADDRINUSE && errno != EBUSY && errno != EWOULDBLOCK)) {
      return false;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
  return true;
}

}  // namespace caldera::uring
