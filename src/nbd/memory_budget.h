#pragma once

#include <algorithm>
#include <cstdint>

#include "base/assert.h"
#include "base/units.h"

namespace caldera::nbd {

// Divides memory among holders by a dynamic threshold: each may take more while it holds less than
// kGuaranteedSize plus half of the free memory. Busy holders converge to equal shares, and a holder
// only ever waits for memory that it releases itself, so there is no queue.
class MemoryPool {
 public:
  static constexpr uint64_t kGuaranteedSize = kMiB;

  explicit MemoryPool(uint64_t capacity) : capacity_(capacity) {}

  bool admits_holder(uint64_t held_bytes) const {
    return held_bytes < kGuaranteedSize + get_free_bytes() / 2;
  }

  // A holder that cannot release its memory may also use a reserve of twice the capacity. Its share
  // is small, since it will not converge to that of later holders.
  bool admits_stalled_holder(uint64_t held_bytes) const {
    return held_bytes < kGuaranteedSize + subtract_saturating(3 * capacity_, used_bytes_) / 16;
  }

  void add_usage(uint64_t byte_count) { used_bytes_ += byte_count; }
  void remove_usage(uint64_t byte_count) {
    CALDERA_ASSERT(byte_count <= used_bytes_);
    used_bytes_ -= byte_count;
  }

  uint64_t get_used_bytes() const { return used_bytes_; }
  bool is_under_pressure() const { return get_free_bytes() < capacity_ / 4; }

 private:
  uint64_t get_free_bytes() const { return capacity_ - std::min(used_bytes_, capacity_); }

  uint64_t capacity_;
  uint64_t used_bytes_ = 0;
};

// The payload memory of all connections of one thread. The pools are separate, so that clients that
// stop reading cannot slow writes, and stalled writes cannot slow reads.
struct MemoryBudget {
  explicit MemoryBudget(uint64_t pool_capacity = 128 * kMiB)
      : reads(pool_capacity), writes(pool_capacity) {}

  MemoryPool reads;   // A holder is a connection, until it has sent the data.
  MemoryPool writes;  // A holder is a disk, so a client that reconnects gets no additional memory.
};

}  // namespace caldera::nbd
