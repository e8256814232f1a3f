#pragma once

#include <cstdint>

#include "protocol/space_policy.h"
#include "runtime/clock.h"

namespace caldera {

// A token bucket that keeps a gateway's writes and retries within compute_share_rate().
class SpaceShare {
 public:
  // Returns how long a write of `block_count` blocks must wait, if `space` stays the same.
  Duration get_delay(const ClusterSpace& space, Instant now, uint64_t block_count = 0);

  void record_write(uint64_t block_count) {
    debt_block_count_ += static_cast<double>(block_count);
    total_block_count_ += block_count;
  }

  uint64_t get_total_block_count() const { return total_block_count_; }

 private:
  double debt_block_count_ = 0;  // Negative after a pause, which permits a burst.
  Instant update_time_;
  uint64_t total_block_count_ = 0;
};

}  // namespace caldera
