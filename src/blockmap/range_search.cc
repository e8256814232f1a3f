#include "blockmap/range_search.h"

namespace caldera {

Result<bool> RangeSearch::search_cached_pages() {
  for (; run_count_ > 0; --run_count_) {
    if (!search_) {
      const BlockInterval gap = find_uncovered_interval(blocks_, entries_);
      if (gap.empty() || get_run().base_version >= version_) {
        continue;
      }
      ASSIGN_OR_RETURN(const RunRoot root, parse_run_root(get_run()));
      RETURN_IF_ERROR(search_.emplace(version_, gap.first_block, gap.end_block).visit_root(root));
    }
    while (search_->get_next_page_index()) {
      const RunPageCache::Key key = get_next_page_key();
      const LeafFilter* const filter = search_->expects_leaf() ? pages_.find_filter(key) : nullptr;
      has_filter_ = filter != nullptr;
      if (has_filter_ && search_->try_skip_leaf(*filter)) {
        continue;
      }
      const RunPage* const page = pages_.find_page(key);
      if (page == nullptr) {
        return false;
      }
      RETURN_IF_ERROR(visit_page(*page));
    }
    fill_gaps(entries_, search_->take_entries());
    search_.reset();
  }
  return true;
}

Task<Status> RangeSearch::search_missing_page(UnreadablePages unreadable_pages) {
  CO_ASSIGN_OR_RETURN(const PageLocation location,
                      locate_page(range_, get_run(), search_->get_next_page_index().value()));
  const auto loaded = co_await pages_.load_page(get_next_page_key(), location);
  if (loaded) {
    co_return visit_page(loaded->page);
  }
  if (unreadable_pages == UnreadablePages::kFail) {
    co_return std::unexpected(loaded.error());
  }
  CO_ASSIGN_OR_RETURN(const RunRoot root, parse_run_root(get_run()));
  co_return search_->skip_page(root, {.object = location.chunk->id, .kind = EntryKind::kUnknown});
}

RunPageCache::Key RangeSearch::get_next_page_key() const {
  return {get_run().page_chunks.front(), range_.shard,
          static_cast<uint32_t>(search_->get_next_page_index().value())};
}

// Only a leaf that a search has visited without a result gets a filter, so dense runs have none.
Status RangeSearch::visit_page(const RunPage& page) {
  const RunPageCache::Key key = get_next_page_key();
  const size_t entry_count = search_->get_entry_count();
  RETURN_IF_ERROR(search_->visit_page(page));
  if (page.get_level() == 0 && !has_filter_ && search_->get_entry_count() == entry_count) {
    pages_.add_filter(key, page);
  }
  return {};
}

}  // namespace caldera
