// The pages and the root of a run. docs/formats/runs.md specifies the bytes.
#pragma once

#include <string>

#include "base/buffer.h"
#include "blockmap/packed_table.h"
#include "blockmap/range.h"

namespace caldera {

inline constexpr size_t kMaxRunRootSize = 256;

// Points to the page in which the first entry for `first_block` is.
struct IndexEntry {
  uint64_t first_block = 0;
  uint64_t page_index = 0;
};

// Collects the rows of one page. Level 0 holds MapEntry rows, and higher levels IndexEntry rows.
class RunPageBuilder {
 public:
  static RunPageBuilder make_for_page(uint8_t level);
  static RunPageBuilder make_for_root(uint8_t level);

  // Both return false, and add nothing, if the page is full. An empty page is never full.
  bool try_add(const MapEntry& entry);
  bool try_add(const IndexEntry& entry);

  bool empty() const { return table_.empty(); }

  // Both empty the builder. A page has kBlockSize bytes, and a root at most kMaxRunRootSize.
  Buffer finish_page();
  std::string finish_root(uint32_t leaf_page_count);

 private:
  RunPageBuilder(uint8_t level, size_t max_size_bytes);

  void append_page(std::string& output);

  uint8_t level_;
  PackedTableBuilder table_;
};

// A view of an encoded page.
class RunPage {
 public:
  // Fails with kCorrupt, or with kUnsupported for an unknown format version.
  static Result<RunPage> parse(ByteSpan bytes);

  uint8_t get_level() const { return level_; }
  uint32_t get_row_count() const { return table_.get_row_count(); }
  uint64_t get_first_block(uint32_t row) const { return table_.get_cell(row, 0); }

  // Returns the last row whose first block is at most `block`, or else 0.
  uint32_t find_floor_row(uint64_t block) const { return table_.find_floor_row(block); }

  // For levels above 0.
  uint64_t get_child_page_index(uint32_t row) const { return table_.get_cell(row, 1); }

  // For level 0. get_entry() fails with kCorrupt if a field is out of range.
  uint64_t get_end_block(uint32_t row) const {
    return get_first_block(row) + table_.get_cell(row, 1);
  }
  Result<MapEntry> get_entry(uint32_t row) const;

 private:
  RunPage(uint8_t level, const PackedTable& table) : level_(level), table_(table) {}

  uint8_t level_;
  PackedTable table_;
};

// A view of Run::root.
struct RunRoot {
  uint32_t leaf_page_count = 0;  // The leaves are the run's first pages, in order.
  RunPage page;
};

// Fails as RunPage::parse() does.
Result<RunRoot> parse_run_root(const Run& run);

// Whether `right` may directly follow `left` in a run.
bool is_in_run_order(const MapEntry& left, const MapEntry& right);

struct PageLocation {
  const Chunk* chunk = nullptr;
  uint32_t block_index = 0;
};

// Fails with kCorrupt if `run` has no such page.
Result<PageLocation> locate_page(const Range& range, const Run& run, uint64_t page_index);

}  // namespace caldera
