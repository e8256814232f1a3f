#pragma once

#include <optional>

#include "blockmap/overlay.h"
#include "blockmap/run_page_cache.h"
#include "blockmap/run_search.h"

namespace caldera {

// What a lookup does if it cannot read a page. kSkip yields kUnknown entries for the page's blocks.
enum class UnreadablePages { kFail, kSkip };

// Finds what the runs of a range show at `version` for `blocks`. `range` must outlive it.
class RangeSearch {
 public:
  RangeSearch(RunPageCache& pages, const Range& range, Version version, BlockInterval blocks)
      : pages_(pages),
        range_(range),
        version_(version),
        blocks_(blocks),
        run_count_(range.runs.size()) {}

  // Continues as far as the cached pages allow, and returns whether the search has finished.
  Result<bool> search_cached_pages();

  // Reads and searches the page at which search_cached_pages() has stopped. Fails as BlockReader
  // does.
  Task<Status> search_missing_page(UnreadablePages unreadable_pages);

  // Ascending, disjoint entries that are clipped to the blocks, with gaps where no run has an
  // entry.
  const EntryList& get_entries() const { return entries_; }

 private:
  const Run& get_run() const { return range_.runs[run_count_ - 1]; }
  RunPageCache::Key get_next_page_key() const;
  Status visit_page(const RunPage& page);

  RunPageCache& pages_;
  const Range& range_;
  Version version_;
  BlockInterval blocks_;
  size_t run_count_;                 // That are left. The newest is searched first.
  std::optional<RunSearch> search_;  // Of get_run().
  bool has_filter_ = false;          // For the next page.
  EntryList entries_;
};

}  // namespace caldera
