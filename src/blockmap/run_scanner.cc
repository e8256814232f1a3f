#include "blockmap/run_scanner.h"

#include <algorithm>

namespace caldera {
namespace {

constexpr uint32_t kReadPageCount = 256;

}  // namespace

Task<Status> RunScanner::read_page(std::vector<MapEntry>& entries) {
  CO_ASSIGN_OR_RETURN(const RunRoot root, parse_run_root(run_));
  if (root.leaf_page_count == 0) {
    CO_RETURN_IF_ERROR(decode_leaf(root.page, /*may_continue_lost_group=*/false, entries));
  } else {
    if (blocks_.empty()) {
      CO_RETURN_IF_ERROR(co_await read_next_blocks());
    }
    if (!blocks_.back().empty()) {
      CO_ASSIGN_OR_RETURN(const RunPage leaf, RunPage::parse(blocks_.back().get_bytes()));
      bool starts_group = true;
      if (is_previous_page_lost_) {
        CO_ASSIGN_OR_RETURN(starts_group,
                            co_await is_first_leaf_of_group(root.page, leaf.get_first_block(0)));
      }
      CO_RETURN_IF_ERROR(decode_leaf(leaf, !starts_group, entries));
    }
    is_previous_page_lost_ = blocks_.back().empty();
    has_lost_pages_ |= is_previous_page_lost_;
    blocks_.pop_back();
    ++next_page_index_;
  }
  is_finished_ = next_page_index_ == root.leaf_page_count;
  if (is_finished_ && is_previous_page_lost_) {
    append_unknown_entries(mapped_blocks_.end_block, entries);
  }
  if (!has_lost_pages_ && is_finished_ != (entry_count_ == run_.entry_count)) {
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
  CO_ASSIGN_OR_RETURN(blocks_,
                      co_await reader_.read_chunk(range_.shard, *location.chunk, {&span, 1},
                                                  ReadPriority::kBackground, SkippedBlocks::kLost));
  std::ranges::reverse(blocks_);
  co_return Status();
}

// Whether the index leads to the current leaf for `first_block`, as it does for a lookup. The
// result is false if a page of the index is lost.
Task<Result<bool>> RunScanner::is_first_leaf_of_group(RunPage index_page, uint64_t first_block) {
  for (std::vector<Buffer> blocks;;) {
    const uint64_t child = index_page.get_child_page_index(index_page.find_floor_row(first_block));
    const uint8_t level = index_page.get_level();
    if (level == 1) {
      co_return child == next_page_index_;
    }
    CO_ASSIGN_OR_RETURN(const PageLocation location, locate_page(range_, run_, child));
    const BlockSpan span{location.block_index, 1};
    CO_ASSIGN_OR_RETURN(
        blocks, co_await reader_.read_chunk(range_.shard, *location.chunk, {&span, 1},
                                            ReadPriority::kBackground, SkippedBlocks::kLost));
    if (blocks.front().empty()) {
      co_return false;
    }
    CO_ASSIGN_OR_RETURN(index_page, RunPage::parse(blocks.front().get_bytes()));
    if (index_page.get_level() != level - 1) {
      co_return make_error(ErrorCode::kCorrupt, "run page_index={} has level={}, expected {}",
                           child, index_page.get_level(), level - 1);
    }
  }
}

// Covers the older versions of the last group, and the blocks from its end to `end_block`.
void RunScanner::append_unknown_entries(uint64_t end_block, std::vector<MapEntry>& entries) const {
  CALDERA_ASSERT(!mapped_blocks_.empty());
  const Version oldest_version = run_.base_version + 1;
  BlockInterval gap{mapped_blocks_.first_block, end_block};
  if (last_entry_) {
    gap.first_block = last_entry_->get_end_block();
    if (oldest_version < last_entry_->version) {
      entries.push_back(
          make_unknown_entry({last_entry_->first_block, gap.first_block}, oldest_version));
    }
  }
  if (!gap.empty()) {
    entries.push_back(make_unknown_entry(gap, oldest_version));
  }
}

// The object identifies the run.
MapEntry RunScanner::make_unknown_entry(BlockInterval blocks, Version version) const {
  return {.first_block = blocks.first_block,
          .version = version,
          .object = run_.page_chunks.front(),
          .block_count = static_cast<uint32_t>(blocks.end_block - blocks.first_block),
          .kind = EntryKind::kUnknown};
}

Status RunScanner::decode_leaf(const RunPage& leaf, bool may_continue_lost_group,
                               std::vector<MapEntry>& entries) {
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
    if (row == 0 && is_previous_page_lost_) {
      append_unknown_entries(entry.first_block, entries);
      // The group may have begun in the lost page, with newer versions.
      if (may_continue_lost_group && entry.version < run_.last_version) {
        entries.push_back(
            make_unknown_entry({entry.first_block, entry.get_end_block()}, entry.version + 1));
      }
    }
    entries.push_back(entry);
    last_entry_ = entry;
  }
  entry_count_ += leaf.get_row_count();
  return {};
}

}  // namespace caldera
