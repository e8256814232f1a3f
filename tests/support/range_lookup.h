#pragma once

#include <vector>

#include "blockmap/range_search.h"

namespace caldera {

// Runs a RangeSearch to its end.
inline Task<Result<std::vector<MapEntry>>> find_range_entries(RunPageCache& pages,
                                                              const Range& range, Version version,
                                                              BlockInterval blocks) {
  for (RangeSearch search(pages, range, version, blocks);;) {
    CO_ASSIGN_OR_RETURN(const bool is_finished, search.search_cached_pages());
    if (is_finished) {
      co_return std::vector(search.get_entries().begin(), search.get_entries().end());
    }
    CO_RETURN_IF_ERROR(co_await search.search_missing_page(UnreadablePages::kFail));
  }
}

}  // namespace caldera
