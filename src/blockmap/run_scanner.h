#pragma once

#include <optional>
#include <vector>

#include "blockmap/run_page.h"
#include "chunk/block_reader.h"

namespace caldera {

// Streams all entries of a run in run order, with background reads that bypass the page cache.
// `range` and `run` must outlive it.
class RunScanner {
 public:
  RunScanner(BlockReader& reader, const Range& range, const Run& run)
      : reader_(reader), range_(range), run_(run) {}

  bool is_finished() const { return entry_count_ == run_.entry_count; }

  // Appends the entries of the next page to `entries`. Requires !is_finished(). Fails as
  // BlockReader does, or with kCorrupt if the order, a version or the number of entries contradicts
  // the run.
  Task<Status> read_page(std::vector<MapEntry>& entries);

 private:
  Task<Status> read_next_blocks();
  Status decode_leaf(const RunPage& leaf, std::vector<MapEntry>& entries);

  BlockReader& reader_;
  const Range& range_;
  const Run& run_;
  std::vector<Buffer> blocks_;  // Read and not yet decoded, last page first.
  uint32_t next_page_index_ = 0;
  uint64_t entry_count_ = 0;
  std::optional<MapEntry> last_entry_;
};

}  // namespace caldera
