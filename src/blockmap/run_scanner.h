#pragma once

#include <optional>
#include <vector>

#include "blockmap/overlay.h"
#include "blockmap/run_page.h"
#include "chunk/block_reader.h"

namespace caldera {

// Streams all entries of a run in run order, with background reads that bypass the page cache.
// `range` and `run` must outlive it.
class RunScanner {
 public:
  // `mapped_blocks` contains all entries of `range`.
  RunScanner(BlockReader& reader, const Range& range, const Run& run, BlockInterval mapped_blocks)
      : reader_(reader), range_(range), run_(run), mapped_blocks_(mapped_blocks) {}

  bool is_finished() const { return is_finished_; }

  // Appends the entries of the next page to `entries`. Requires !is_finished(). Fails as
  // BlockReader does, or with kCorrupt if the order, a version or the number of entries contradicts
  // the run. Lost pages yield kUnknown entries, for all that they may have mapped.
  Task<Status> read_page(std::vector<MapEntry>& entries);

 private:
  Task<Status> read_next_blocks();
  Task<Result<bool>> is_first_leaf_of_group(RunPage index_page, uint64_t first_block);
  Status decode_leaf(const RunPage& leaf, bool may_continue_lost_group,
                     std::vector<MapEntry>& entries);
  void append_unknown_entries(uint64_t end_block, std::vector<MapEntry>& entries) const;
  MapEntry make_unknown_entry(BlockInterval blocks, Version version) const;

  BlockReader& reader_;
  const Range& range_;
  const Run& run_;
  BlockInterval mapped_blocks_;
  std::vector<Buffer> blocks_;  // Read and not yet decoded, last page first.
  uint32_t next_page_index_ = 0;
  uint64_t entry_count_ = 0;
  std::optional<MapEntry> last_entry_;
  bool is_finished_ = false;
  bool has_lost_pages_ = false;
  bool is_previous_page_lost_ = false;
};

}  // namespace caldera
