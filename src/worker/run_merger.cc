#include "worker/run_merger.h"

#include <algorithm>
#include <limits>

#include "base/checksum.h"
#include "blockmap/entry_flattener.h"

namespace caldera {
namespace {

// Removes each zero entry below which no other entry remains for the same blocks.
void remove_oldest_zero_entries(std::vector<MapEntry>& entries) {
  auto first_kept = entries.end();
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    const bool hides_entry =
        first_kept != entries.end() && first_kept->first_block == entry->first_block;
    if (entry->kind != EntryKind::kZero || hides_entry) {
      *--first_kept = *entry;
    }
  }
  entries.erase(entries.begin(), first_kept);
}

// Removes the parts of `entries` below `end_block`, and returns them. Both are in run order.
std::vector<MapEntry> take_prefix(std::vector<MapEntry>& entries, uint64_t end_block) {
  const auto end = std::ranges::lower_bound(entries, end_block, {}, &MapEntry::first_block);
  std::vector<MapEntry> prefix(entries.begin(), end);
  // Only the last group can extend past `end_block`.
  size_t consumed_count = prefix.size();
  while (consumed_count > 0 && entries[consumed_count - 1].get_end_block() > end_block) {
    MapEntry& entry = entries[--consumed_count];
    prefix[consumed_count] = entry.get_overlap(0, end_block);
    entry = entry.get_overlap(end_block, entry.get_end_block());
  }
  entries.erase(entries.begin(), entries.begin() + consumed_count);
  return prefix;
}

}  // namespace

Retention compute_retention(const proto::MapHeader& header, const Range& range,
                            std::span<const Run> runs) {
  CALDERA_ASSERT(!runs.empty());
  const Version base_version = runs.front().base_version;
  const Version last_version = runs.back().last_version;
  Retention retention{.drops_zero_entries =
                          !header.has_parent() && base_version == range.runs.front().base_version};
  bool retains_last_version = header.is_writable();
  for (const uint64_t value : header.snapshot_versions()) {
    if (const Version version(value); version >= last_version) {
      retains_last_version = true;
    } else if (version > base_version) {
      retention.versions.push_back(version);
    }
  }
  if (retains_last_version) {
    retention.versions.push_back(last_version);
  }
  return retention;
}

proto::CompactRequest make_merge_edit(const proto::MapHeader& header, uint64_t range_index,
                                      std::span<const Run> runs) {
  proto::CompactRequest edit;
  edit.set_map(header.map());
  edit.set_range_index(range_index);
  for (const Run& run : runs) {
    *edit.add_input_runs() = to_proto(run);
  }
  proto::EditAssumptions& assumptions = *edit.mutable_assumptions();
  assumptions.set_scanned_version(runs.back().last_version.value);
  *assumptions.mutable_snapshot_versions() = header.snapshot_versions();
  assumptions.set_was_writable(header.is_writable());
  return edit;
}

RunMerger::RunMerger(BlockReader& reader, const Range& range, std::span<const Run> runs,
                     BlockInterval mapped_blocks, const Retention& retention,
                     const CompactionOptions& options)
    : reader_(reader),
      range_(range),
      runs_(runs),
      mapped_blocks_(mapped_blocks),
      retention_(retention),
      options_(options) {
  uint64_t entry_count = 0;
  for (const Run& run : runs) {
    entry_count += run.entry_count;
  }
  keeps_windows_ = entry_count <= options.max_cached_entry_count;
}

void RunMerger::start_pass() {
  next_window_index_ = 0;
  if (retention_.versions.empty() || (keeps_windows_ && !inputs_.empty())) {
    return;
  }
  windows_.clear();
  inputs_.clear();
  verified_window_count_ = 0;
  for (const Run& run : runs_) {
    inputs_.push_back({RunScanner(reader_, range_, run, mapped_blocks_)});
  }
}

Task<Result<std::span<const MapEntry>>> RunMerger::read_window() {
  co_await yield_to_loop();
  // Overlaps split entries, so the first pass may yield more than the runs hold.
  keeps_windows_ &= merged_entry_count_ <= options_.max_cached_entry_count;
  if (!keeps_windows_) {
    windows_.clear();
    next_window_index_ = 0;
  }
  while (next_window_index_ == windows_.size()) {
    CO_RETURN_IF_ERROR(co_await fill_inputs());
    if (!has_input()) {
      co_return std::span<const MapEntry>();
    }
    if (auto window = apply_retention(take_window()); !window.empty()) {
      CO_RETURN_IF_ERROR(verify_window(window));
      merged_entry_count_ += window.size();
      windows_.push_back(std::move(window));
    } else {
      co_await yield_to_loop();
    }
  }
  co_return windows_[next_window_index_++];
}

Task<Status> RunMerger::fill_inputs() {
  for (auto& [scanner, entries] : inputs_) {
    // The last group of entries may continue in the next page, so a window needs two groups.
    while (!scanner.is_finished() && (entries.size() <= options_.window_entry_count ||
                                      entries.front().first_block == entries.back().first_block)) {
      CO_RETURN_IF_ERROR(co_await scanner.read_page(entries));
    }
  }
  co_return Status();
}

Status RunMerger::verify_window(std::span<const MapEntry> window) {
  const uint32_t checksum = compute_checksum(std::as_bytes(window));
  CALDERA_ASSERT(verified_window_count_ <= window_checksums_.size());
  if (verified_window_count_ == window_checksums_.size()) {
    window_checksums_.push_back(checksum);
  }
  if (window_checksums_[verified_window_count_++] != checksum) {
    return make_error(ErrorCode::kUnavailable, "the window at block {} differs between two passes",
                      window.front().first_block);
  }
  return {};
}

bool RunMerger::has_input() const {
  return std::ranges::any_of(inputs_, [](const Input& input) { return !input.entries.empty(); });
}

std::vector<MapEntry> RunMerger::take_window() {
  uint64_t end_block = std::numeric_limits<uint64_t>::max();
  for (const auto& [scanner, entries] : inputs_) {
    if (!scanner.is_finished()) {
      end_block = std::min(end_block, entries.back().first_block);
    }
  }
  std::vector<MapEntry> window;
  // Newer runs are smaller, so starting with them copies the fewest entries.
  for (auto input = inputs_.rbegin(); input != inputs_.rend(); ++input) {
    const std::vector<MapEntry> prefix = take_prefix(input->entries, end_block);
    std::vector<MapEntry> merged;
    merged.reserve(window.size() + prefix.size());
    std::ranges::merge(window, prefix, std::back_inserter(merged), {}, &MapEntry::first_block,
                       &MapEntry::first_block);
    window = std::move(merged);
  }
  return window;
}

std::vector<MapEntry> RunMerger::apply_retention(std::vector<MapEntry> entries) const {
  CALDERA_ASSERT(!retention_.versions.empty());
  std::erase_if(entries,
                [&](const MapEntry& entry) { return entry.version > retention_.versions.back(); });
  entries = flatten_entries(std::move(entries), retention_.versions);
  if (retention_.drops_zero_entries) {
    remove_oldest_zero_entries(entries);
  }
  return entries;
}

}  // namespace caldera
