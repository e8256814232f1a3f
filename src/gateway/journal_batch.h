#pragma once

#include <span>
#include <vector>

#include "gateway/pending_write.h"

namespace caldera {

// The coded form of writes to any number of volumes. Each block is a full stripe of 11 cells.
class JournalBatch {
 public:
  // The writes of one lease, which go to one segment.
  struct Group {
    AttachmentLease* lease;
    PendingWriteList writes;
    uint32_t block_count = 0;
    std::array<uint32_t, kFragmentCount> checksums;  // Of the group's cells in each fragment.
  };

  explicit JournalBatch(std::span<PendingWrite* const> writes);

  std::vector<Group>& get_groups() { return groups_; }
  uint32_t get_block_count() const { return block_count_; }

  // The cells of all groups, in order, for one fragment index.
  Buffer get_cells(uint32_t fragment_index) const;

 private:
  void encode_group(Group& group, uint32_t first_block_index);

  std::vector<Group> groups_;
  uint32_t block_count_ = 0;
  Buffer cells_;
};

}  // namespace caldera
