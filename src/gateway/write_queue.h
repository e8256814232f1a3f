#pragma once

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
  };

  void add_write(BlockWrite& write);

  // Removes writes until they have `max_block_count` blocks, and returns one group for each lease.
  // If more are waiting, leases with few blocks go first, and the others take turns.
  std::vector<WriteGroup> take_groups(uint32_t max_block_count);

  uint64_t get_block_count() const { return block_count_; }

  // When a write was added to the empty queue, or a batch left others behind.
  Instant get_start_time() const { return start_time_; }

 private:
  std::vector<Flow*> flows_;  // Those that are not empty, in the order of their turns.
  uint64_t block_count_ = 0;
  Instant start_time_;
};

}  // namespace caldera
