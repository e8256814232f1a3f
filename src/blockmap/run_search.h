#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "blockmap/leaf_filter.h"

namespace caldera {

using EntryList = boost::container::small_vector<MapEntry, 1>;

// Finds what one run shows at `version` for [first_block, end_block). It does no I/O: the caller
// passes it the root, and then each page that it asks for. Every visit may fail with kCorrupt.
class RunSearch {
 public:
  RunSearch(Version version, uint64_t first_block, uint64_t end_block)
      : version_(version), position_(first_block), end_block_(end_block) {}

  Status visit_root(const RunRoot& root);

  // Returns nullopt once the search has finished.
  std::optional<uint64_t> get_next_page_index() const { return next_page_index_; }
  Status visit_page(const RunPage& page);

  // Whether the next page is a leaf. If its `filter` rules out a result, it needs no visit.
  bool expects_leaf() const { return next_level_ == 0; }
  bool try_skip_leaf(const LeafFilter& filter);

  // Instead of visiting the page, returns a copy of `unknown_entry` for the blocks that it may map.
  Status skip_page(const RunRoot& root, MapEntry unknown_entry);

  // Returns ascending, disjoint entries that are clipped to the interval.
  EntryList take_entries() { return std::move(entries_); }
  size_t get_entry_count() const { return entries_.size(); }

 private:
  Status scan_leaf(const RunPage& leaf);

  Version version_;
  uint64_t position_;  // The blocks below it are resolved.
  uint64_t end_block_;
  uint64_t page_end_block_ = 0;  // A lookup from this block on does not descend to the next page.
  uint32_t leaf_page_count_ = 0;
  uint8_t next_level_ = 0;
  std::optional<uint64_t> next_page_index_;
  EntryList entries_;
};

}  // namespace caldera
