#include "blockmap/run_reader.h"

#include "blockmap/overlay.h"
#include "blockmap/run_search.h"

namespace caldera {

Task<Result<std::vector<MapEntry>>> RunReader::find_entries(const Range& range, Version version,
                                                            uint64_t first_block,
                                                            uint64_t end_block) {
  std::vector<MapEntry> entries;
  BlockInterval gap{first_block, end_block};
  for (auto run = range.runs.rbegin(); run != range.runs.rend() && !gap.empty(); ++run) {
    if (run->base_version >= version) {
      continue;
    }
    RunSearch search(version, gap.first_block, gap.end_block);
    CO_ASSIGN_OR_RETURN(const RunRoot root, parse_run_root(*run));
    CO_RETURN_IF_ERROR(search.visit_root(root));
    while (const std::optional<uint64_t> page_index = search.get_next_page_index()) {
      if (const RunPage* const page = pages_.find_page(range, *run, *page_index)) {
        CO_RETURN_IF_ERROR(search.visit_page(*page));
      } else if (const auto loaded = co_await pages_.load_page(range, *run, *page_index)) {
        CO_RETURN_IF_ERROR(search.visit_page(loaded->page));
      } else if (skips_unreadable_pages_) {
        CO_ASSIGN_OR_RETURN(const PageLocation location, locate_page(range, *run, *page_index));
        CO_RETURN_IF_ERROR(
            search.skip_page(root, {.object = location.chunk->id, .kind = EntryKind::kUnknown}));
      } else {
        co_return std::unexpected(loaded.error());
      }
    }
    fill_gaps(entries, search.take_entries());
    gap = find_uncovered_interval({first_block, end_block}, entries);
  }
  co_return entries;
}

}  // namespace caldera
