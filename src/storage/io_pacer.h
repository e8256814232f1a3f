#pragma once

#include "runtime/semaphore.h"

namespace caldera::storage {

enum class IoPriority { kForeground, kBackground };

// Bounds the background bytes that a foreground request can find ahead of it in the disk's queue.
class IoPacer {
 public:
  explicit IoPacer(uint64_t window_bytes) : window_(window_bytes) {}

  void record_foreground_io() { last_foreground_time_ = get_time(); }

  // Resumes when a transfer of `size` bytes may start. Hold the result until it completes.
  Task<Semaphore::Permit> admit_transfer(IoPriority priority, uint64_t size) {
    if (priority == IoPriority::kForeground) {
      co_return Semaphore::Permit();
    }
    const bool is_contended = get_time() < last_foreground_time_ + kContentionPeriod;
    co_return co_await window_.acquire(is_contended ? 2 * size : size);
  }

 private:
  static constexpr Duration kContentionPeriod = 100ms;

  Semaphore window_;
  Instant last_foreground_time_ = Instant::min();
};

}  // namespace caldera::storage
