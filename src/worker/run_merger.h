#pragma once

#include <span>
#include <vector>

#include "blockmap/run_scanner.h"
#include "worker/compaction_options.h"

namespace caldera {

// Which entries of consecutive runs a compaction keeps.
struct Retention {
  // Ascending, and within the runs' interval. Entries above the last one are dropped.
  std::vector<Version> versions;
  // Whether neither an older run nor a parent map can show through a dropped zero entry.
  bool drops_zero_entries = false;
};

// Requires that `runs` are consecutive runs of `range`, and that `header` is as new as `range`.
Retention compute_retention(const proto::MapHeader& header, const Range& range,
                            std::span<const Run> runs);

// Returns an edit that replaces `runs`, without its output. It assumes what compute_retention()
// does.
proto::CompactRequest make_merge_edit(const proto::MapHeader& header, uint64_t range_index,
                                      std::span<const Run> runs);

// Streams the retained entries of consecutive runs in run order, in bounded memory. Every pass
// yields the same windows. The arguments must outlive it.
class RunMerger {
 public:
  RunMerger(BlockReader& reader, const Range& range, std::span<const Run> runs,
            BlockInterval mapped_blocks, const Retention& retention,
            const CompactionOptions& options);

  // Starts a pass. Call it before the first one too.
  void start_pass();

  // Returns all entries of the next interval of blocks, or none at the end of the pass. They are
  // valid until the next call. Yields to the event loop. Fails as RunScanner does, or with
  // kUnavailable if a page has become lost or readable since the first pass.
  Task<Result<std::span<const MapEntry>>> read_window();

 private:
  struct Input {
    RunScanner scanner;
    std::vector<MapEntry> entries;
  };

  Task<Status> fill_inputs();
  bool has_input() const;
  std::vector<MapEntry> take_window();
  std::vector<MapEntry> apply_retention(std::vector<MapEntry> entries) const;
  Status verify_window(std::span<const MapEntry> window);

  BlockReader& reader_;
  const Range& range_;
  std::span<const Run> runs_;
  BlockInterval mapped_blocks_;
  const Retention& retention_;
  const CompactionOptions& options_;
  bool keeps_windows_ = false;
  uint64_t merged_entry_count_ = 0;
  std::vector<Input> inputs_;
  std::vector<std::vector<MapEntry>> windows_;  // Only the newest, unless `keeps_windows_`.
  size_t next_window_index_ = 0;
  std::vector<uint32_t> window_checksums_;  // From the first pass.
  size_t verified_window_count_ = 0;
};

}  // namespace caldera
