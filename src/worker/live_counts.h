#pragma once

#include <span>
#include <vector>

#include "base/hash_map.h"
#include "blockmap/range.h"

namespace caldera {

// Whether only snapshots show `entries[index]`, given whole groups of entries in run order.
inline bool is_snapshot_only(std::span<const MapEntry> entries, size_t index, bool is_writable) {
  return !is_writable ||
         (index > 0 && entries[index - 1].first_block == entries[index].first_block);
}

// Counts the blocks that retained entries reference in the data chunks of consecutive runs.
class LiveCounts {
 public:
  LiveCounts(const Range& range, std::span<const Run> runs, bool is_writable);

  // Counts a window of RunMerger. Fails with kCorrupt if an entry extends past its chunk.
  Status add_entries(std::span<const MapEntry> entries);

  // The chunks in identifier order, with the counts so far as their `live_block_count`.
  std::span<const Chunk> get_chunks() const { return chunks_; }

  uint64_t get_journal_block_count() const { return journal_block_count_; }

  uint32_t get_snapshot_only_count(ObjectId chunk) const {
    return snapshot_only_counts_[indexes_.at(chunk)];
  }

 private:
  bool is_writable_;
  std::vector<Chunk> chunks_;
  std::vector<uint32_t> snapshot_only_counts_;  // Parallel to `chunks_`.
  HashMap<ObjectId, size_t> indexes_;
  uint64_t journal_block_count_ = 0;
};

}  // namespace caldera
