#pragma once

#include <cstdint>
#include <vector>

namespace caldera::bench {

// One unit of an acknowledged write, as `caldera bench --history` stores it. Times are nanoseconds
// of CLOCK_BOOTTIME, so other processes can relate their own actions to them.
struct WriteRecord {
  uint32_t export_index;
  uint32_t unit_index;
  uint64_t last_word;  // The last 8 bytes of the unit, which identify its data.
  int64_t intended_time;
  int64_t send_time;
  int64_t reply_time;
};
static_assert(sizeof(WriteRecord) == 40);

// The writes to one export.
struct History {
  uint32_t export_index = 0;
  std::vector<WriteRecord> records;
};

}  // namespace caldera::bench
