#pragma once

#include <memory>
#include <vector>

#include "blockmap/tail.h"
#include "runtime/task.h"

namespace caldera {

// A copy of the entries of a tail in (base_version, last_version], which another thread may read.
struct TailPrefix {
  struct Item {
    MapEntry entry;
    Buffer data;  // See Tail::Item.
  };

  Version base_version;
  Version last_version;
  uint64_t range_block_count = 0;
  std::vector<Item> items;  // Without the dead ones.
  HashMap<ObjectId, std::shared_ptr<const Segment>> segments;
};

// Copies the longest prefix of `tail` that has at most `max_entry_count` entries and
// `max_block_count` live journal blocks, and whose edit fits in a log entry. The prefix is extended
// rather than split the entries of a chunk. Both limits are at least 1. The Task yields to the
// event loop at intervals, during which `tail` may grow.
Task<TailPrefix> copy_tail_prefix(const Tail& tail, uint64_t range_block_count,
                                  size_t max_entry_count, uint32_t max_block_count);

}  // namespace caldera
