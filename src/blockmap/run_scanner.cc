#include "blockmap/run_scanner.h"

#include <algorithm>

namespace caldera {
namespace {

constexpr uint32_t kReadPageCount = 256;

}  // namespace

Task<Status> RunScanner::read_page(std::vector<MapEntry>& entries) {
  CO_ASSIGN_OR_RETURN(const RunRoot root, parse_run_root(run_));
  if (root.leaf_page_count == 0) {
    CO_RETURN_IF_ERROR(decode_leaf(root.page, entries));
  } else {
    if (blocks_.empty()) {
      CO_RETURN_IF_ERROR(co_await read_next_blocks());
    }
    CO_ASSIGN_OR_RETURN(const RunPage leaf, RunPage::parse(blocks_.back().get_bytes()));
    CO_RETURN_IF_ERROR(decode_leaf(leaf, entries));
    blocks_.pop_back();
    ++next_page_index_;
  }
  const bool was_last_leaf = next_page_index_ == root.leaf_page_count;
  if (was_last_leaf != is_finished()) {
    co_return make_error(ErrorCode::kCorrupt,
                         "run has entry_count={}, but {} of its {} leaves hold {} entries",
                         run_.entry_count, next_page_index_, root.leaf_page_count, entry_count_);
  }
  co_return Status();
}

Task<Status> RunScanner::read_next_blocks() {
  CO_ASSIGN_OR_RETURN(const PageLocation location, locate_page(range_, run_, next_page_index_));
  const uint32_t remaining_count = location.chunk->block_count - location.block_index;
  const BlockSpan span{location.block_index, std::min(kReadPageCount, remaining_count)};
  CO_ASSIGN_OR_RETURN(blocks_, co_await reader_.read_chunk(range_.shard, *location.chunk,
                                                           {&span, 1}, ReadPriority::kBackground));
  std::ranges::reverse(blocks_);
  co_return Status();
}

Status RunScanner::decode_leaf(const RunPage& leaf, std::vector<MapEntry>& entries) {
  if (leaf.get_level() != 0) {
    return make_error(ErrorCode::kCorrupt, "run page_index={} has level={}, expected 0",
                      next_page_index_, leaf.get_level());
  }
  for (uint32_t row = 0; row < leaf.get_row_count(); ++row) {
    ASSIGN_OR_RETURN(const MapEntry entry, leaf.get_entry(row));
    if (!run_.contains(entry.version) || (last_entry_ && !is_in_run_order(*last_entry_, entry))) {
      return make_error(ErrorCode::kCorrupt,
                        "entry with first_block={} version={} is out of order in run ({}, {}]",
                        entry.first_block, entry.version, run_.base_version, run_.last_version);
    }
    entries.push_back(entry);
    last_entry_ = entry;
  }
  entry_count_ += leaf.get_row_count();
  return {};
}

}  // namespace caldera
