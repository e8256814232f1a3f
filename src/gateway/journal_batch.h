#pragma once

#include <vector>

#include "gateway/block_write.h"

namespace caldera {

// The coded form of writes to any number of volumes. Each block is a full stripe of 11 cells.
struct JournalBatch {
  // Also sets the block checksums of `write_groups`.
  explicit JournalBatch(std::vector<WriteGroup> write_groups);

  // The cells of all groups, in order, for one fragment index.
  Buffer get_cells(uint32_t fragment_index) const;

  std::vector<WriteGroup> groups;
  // For each group, the checksum of its cells in each fragment.
  std::vector<std::array<uint32_t, kFragmentCount>> cell_checksums;
  uint32_t block_count = 0;
  Buffer cells;
};

}  // namespace caldera
