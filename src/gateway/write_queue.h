#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "runtime/clock.h"

namespace caldera {

struct BlockWrite;
struct WriteGroup;

// The writes that wait for a journal batch, with fair queuing between leases.
class WriteQueue {
 public:
  // The waiting writes of one lease.
  struct Flow {
    std::vector<BlockWrite*> writes;
    uint32_t block_count = 0;
    Instant activity_period_end_time;  // Of the period of its last write.
  };

  void add_write(BlockWrite& write);

  // Removes writes until they have `max_block_count` blocks, and returns one group for each lease.
  // If more are waiting, leases with few blocks go first, and the others take turns.
  std::vector<WriteGroup> take_groups(uint32_t max_block_count);

  uint64_t get_block_count() const { return block_count_; }

  // When a write was added to the empty queue, or a batch left others behind.
  Instant get_start_time() const { return start_time_; }

  // The number of leases that wrote in the 25 to 50 ms before the last write.
  size_t get_active_flow_count() const {
    return std::max(period_flow_count_, previous_period_flow_count_);
  }

 private:
  void record_activity(Flow& flow);

  std::vector<Flow*> flows_;  // Those that are not empty, in the order of their turns.
  uint64_t block_count_ = 0;
  Instant start_time_;
  Instant period_end_time_;
  size_t period_flow_count_ = 0;
  size_t previous_period_flow_count_ = 0;
};

}  // namespace caldera
