#include "blockmap/run_search.h"

#include <algorithm>
#include <utility>

namespace caldera {

Status RunSearch::visit_root(const RunRoot& root) {
  leaf_page_count_ = root.leaf_page_count;
  page_end_block_ = end_block_;
  next_level_ = root.page.get_level();
  return visit_page(root.page);
}

Status RunSearch::visit_page(const RunPage& page) {
  if (page.get_level() != next_level_) {
    return make_error(ErrorCode::kCorrupt, "run page has level={}, expected {}", page.get_level(),
                      next_level_);
  }
  if (next_level_ == 0) {
    return scan_leaf(page);
  }
  const uint32_t row = page.find_floor_row(position_);
  if (row + 1 < page.get_row_count()) {
    page_end_block_ = std::min(page_end_block_, page.get_first_block(row + 1));
  }
  next_page_index_ = page.get_child_page_index(row);
  --next_level_;
  return {};
}

bool RunSearch::try_skip_leaf(const LeafFilter& filter) {
  const std::optional<uint64_t> next_block = filter.find_next_block(position_);
  if (next_block && *next_block < end_block_) {
    return false;
  }
  if (next_block || ++next_page_index_.value() >= leaf_page_count_) {
    next_page_index_.reset();
  }
  return true;
}

Status RunSearch::skip_page(const RunRoot& root, MapEntry unknown_entry) {
  // After several leaves, only a new descent finds the end of the next one.
  if (position_ < page_end_block_) {
    unknown_entry.first_block = std::exchange(position_, page_end_block_);
    unknown_entry.block_count = position_ - unknown_entry.first_block;
    entries_.push_back(unknown_entry);
  }
  next_page_index_.reset();
  return position_ < end_block_ ? visit_root(root) : Status();
}

Status RunSearch::scan_leaf(const RunPage& leaf) {
  const std::optional<uint64_t> page_index = std::exchange(next_page_index_, std::nullopt);
  uint32_t row = leaf.find_floor_row(position_);
  if (leaf.get_end_block(row) <= position_) {
    ++row;
  } else {
    while (row > 0 && leaf.get_first_block(row - 1) == leaf.get_first_block(row)) {
      --row;
    }
  }
  for (; row < leaf.get_row_count(); ++row) {
    if (leaf.get_first_block(row) >= end_block_) {
      return {};
    }
    ASSIGN_OR_RETURN(const MapEntry entry, leaf.get_entry(row));
    if (entry.version <= version_ && entry.get_end_block() > position_) {
      entries_.push_back(entry.get_overlap(position_, end_block_));
      position_ = entry.get_end_block();
      if (position_ >= end_block_) {
        return {};
      }
    }
  }
  if (page_index && *page_index + 1 < leaf_page_count_) {
    next_page_index_ = *page_index + 1;
    position_ = std::max(position_, leaf.get_first_block(leaf.get_row_count() - 1));
  }
  return {};
}

}  // namespace caldera
