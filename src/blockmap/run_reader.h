#pragma once

#include <vector>

#include "blockmap/range.h"
#include "blockmap/run_page_cache.h"

namespace caldera {

// Looks up blocks in runs, through a bounded cache of immutable pages.
class RunReader {
 public:
  RunReader(BlockReader& reader, size_t cache_size_bytes) : pages_(reader, cache_size_bytes) {}

  // Returns what `range` shows at `version` for [first_block, end_block): ascending, disjoint
  // entries that are clipped to that interval, with gaps where no run has an entry. It does not
  // suspend if the pages are cached. Fails as BlockReader does. `range` must stay valid until the
  // Task ends.
  Task<Result<std::vector<MapEntry>>> find_entries(const Range& range, Version version,
                                                   uint64_t first_block, uint64_t end_block);

  void set_cache_size(size_t size_bytes) { pages_.set_size(size_bytes); }

  // Makes find_entries() return kUnknown entries for an unreadable page, instead of failing.
  void skip_unreadable_pages() { skips_unreadable_pages_ = true; }
  bool skips_unreadable_pages() const { return skips_unreadable_pages_; }

 private:
  bool skips_unreadable_pages_ = false;
  RunPageCache pages_;
};

}  // namespace caldera
