#include "blockmap/map_lookup.h"

#include <algorithm>

namespace caldera {

Result<bool> MapLookup::search_memory() {
  while (!gap_.empty()) {
    if (stage_ == Stage::kTail) {
      // The tail comes first: a destage only moves entries from it to the runs, so none is missed.
      view_->tail_.find_locations(gap_.first_block, gap_.end_block, older_locations_);
      parent_reference_ = view_->parent_reference_;
      range_index_ = gap_.first_block / view_->range_block_count_;
      stage_ = Stage::kRuns;
    } else if (Result<bool> is_done = stage_ == Stage::kRuns ? search_runs() : enter_parent();
               !is_done || !*is_done) {
      return is_done;
    }
    merge_older_locations();
  }
  return true;
}

Task<Status> MapLookup::finish_search() {
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_finished, search_memory());
    if (is_finished) {
      co_return Status();
    }
    Task<Status> load = load_missing_part();
    if (stage_ == Stage::kParent || (view_ != root_view_ && !range_)) {
      load = root_view_->run_until_flattened(*view_, std::move(load));
    }
    CO_RETURN_IF_ERROR(co_await load);
  }
}

Result<bool> MapLookup::search_runs() {
  const uint64_t range_size = view_->range_block_count_;
  for (; range_index_ * range_size < gap_.end_block; ++range_index_) {
    if (!range_) {
      if (!view_->range_indexes_.contains(range_index_)) {
        continue;
      }
      if (range_ = view_->find_current_range(range_index_); !range_) {
        return false;
      }
    }
    if (!search_) {
      search_.emplace(view_->context_.pages, *range_, view_->reference_.version,
                      BlockInterval{std::max(gap_.first_block, range_index_ * range_size),
                                    std::min(gap_.end_block, (range_index_ + 1) * range_size)});
    }
    if (Result<bool> is_done = search_->search_cached_pages(); !is_done || !*is_done) {
      return is_done;
    }
    RETURN_IF_ERROR(add_run_locations());
    search_.reset();
    range_ = nullptr;
  }
  RETURN_IF_ERROR(check_parent_unchanged());
  stage_ = Stage::kParent;
  return true;
}

Result<bool> MapLookup::enter_parent() {
  RETURN_IF_ERROR(check_parent_unchanged());
  if (view_->parent_) {
    view_ = view_->parent_.get();
    ++ancestor_depth_;
    stage_ = Stage::kTail;
    return true;
  }
  if (parent_reference_ && !parent_reference_->is_severed()) {
    return false;
  }
  if (parent_reference_ && unreadable_pages_ == UnreadablePages::kFail) {
    return make_error(ErrorCode::kDataLost, "the parent of map {}.{} is lost",
                      view_->reference_.shard, view_->reference_.map);
  }
  older_locations_.push_back(
      {.entry = {.first_block = gap_.first_block,
                 .block_count = static_cast<uint32_t>(gap_.end_block - gap_.first_block),
                 .kind = parent_reference_ ? EntryKind::kUnknown : EntryKind::kZero}});
  return true;
}

Task<Status> MapLookup::load_missing_part() {
  if (stage_ == Stage::kParent) {
    CO_ASSIGN_OR_RETURN(
        auto parent, co_await MapView::load_snapshot(view_->context_, parent_reference_.value()));
    CO_RETURN_IF_ERROR(check_parent_unchanged());
    if (!view_->parent_) {
      view_->parent_ = std::move(parent);
    }
  } else if (!range_) {
    CO_ASSIGN_OR_RETURN(range_, co_await view_->load_range(range_index_));
  } else {
    co_return co_await search_->search_missing_page(unreadable_pages_);
  }
  co_return Status();
}

Status MapLookup::check_parent_unchanged() const {
  if (parent_reference_ != view_->parent_reference_) {
    return make_error(ErrorCode::kUnavailable, "map {}.{} was flattened during a lookup",
                      view_->reference_.shard, view_->reference_.map);
  }
  return {};
}

Status MapLookup::add_run_locations() {
  for (const MapEntry& entry : search_->get_entries()) {
    older_locations_.push_back({.entry = entry, .shard = range_->shard});
    if (entry.kind == EntryKind::kJournal) {
      ASSIGN_OR_RETURN(const Segment* const segment, range_->get_segment(entry.object));
      older_locations_.back().segment = {range_, segment};
    } else if (entry.kind != EntryKind::kZero) {
      ASSIGN_OR_RETURN(const Chunk* const chunk, range_->get_chunk(entry.object));
      older_locations_.back().chunk = {range_, chunk};
    }
  }
  return {};
}

void MapLookup::merge_older_locations() {
  if (older_locations_.empty()) {
    return;
  }
  for (Location& location : older_locations_) {
    location.ancestor_depth = ancestor_depth_;
    location.view = view_;
  }
  fill_gaps(locations_, std::exchange(older_locations_, {}));
  gap_ = find_uncovered_interval(blocks_, locations_);
}

}  // namespace caldera
