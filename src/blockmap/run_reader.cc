#include "blockmap/run_reader.h"

#include <algorithm>

#include "blockmap/run_search.h"

namespace caldera {
namespace {

// Returns `newer` with its gaps filled from `older`. All three are ascending and disjoint.
std::vector<MapEntry> fill_gaps(std::vector<MapEntry> newer, std::vector<MapEntry> older) {
  if (newer.empty() || older.empty()) {
    return newer.empty() ? std::move(older) : std::move(newer);
  }
  std::vector<MapEntry> merged;
  merged.reserve(newer.size() + older.size());
  auto next_newer = newer.begin();
  uint64_t position = 0;
  for (const MapEntry& entry : older) {
    while (position < entry.get_end_block()) {
      const uint64_t gap_end = next_newer == newer.end()
                                   ? entry.get_end_block()
                                   : std::min(entry.get_end_block(), next_newer->first_block);
      if (std::max(position, entry.first_block) < gap_end) {
        merged.push_back(entry.get_overlap(position, gap_end));
      } else {
        merged.push_back(*next_newer++);
      }
      position = merged.back().get_end_block();
    }
  }
  merged.insert(merged.end(), next_newer, newer.end());
  return merged;
}

// Shrinks [first_block, end_block) past the blocks at both ends that `entries` cover.
void trim_interval(std::span<const MapEntry> entries, uint64_t& first_block, uint64_t& end_block) {
  for (const MapEntry& entry : entries) {
    if (entry.first_block <= first_block) {
      first_block = std::max(first_block, entry.get_end_block());
    }
  }
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (entry->get_end_block() >= end_block) {
      end_block = std::min(end_block, entry->first_block);
    }
  }
}

}  // namespace

Task<Result<std::vector<MapEntry>>> RunReader::find_entries(const Range& range, Version version,
                                                            uint64_t first_block,
                                                            uint64_t end_block) {
  std::vector<MapEntry> entries;
  for (auto run = range.runs.rbegin(); run != range.runs.rend() && first_block < end_block; ++run) {
    if (run->base_version >= version) {
      continue;
    }
    RunSearch search(version, first_block, end_block);
    CO_ASSIGN_OR_RETURN(const RunRoot root, parse_run_root(*run));
    CO_RETURN_IF_ERROR(search.visit_root(root));
    while (const std::optional<uint64_t> page_index = search.get_next_page_index()) {
      if (const RunPage* const page = pages_.find_page(range, *run, *page_index)) {
        CO_RETURN_IF_ERROR(search.visit_page(*page));
      } else {
        CO_ASSIGN_OR_RETURN(const auto loaded, co_await pages_.load_page(range, *run, *page_index));
        CO_RETURN_IF_ERROR(search.visit_page(loaded.page));
      }
    }
    entries = fill_gaps(std::move(entries), search.take_entries());
    trim_interval(entries, first_block, end_block);
  }
  co_return entries;
}

}  // namespace caldera
