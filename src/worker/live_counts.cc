#include "worker/live_counts.h"

#include <algorithm>

namespace caldera {

LiveCounts::LiveCounts(const Range& range, std::span<const Run> runs, bool is_writable)
    : is_writable_(is_writable) {
  // A page chunk has version 0, which no run contains.
  for (const auto& [id, chunk] : range.chunks) {
    if (chunk.version > runs.front().base_version && chunk.version <= runs.back().last_version) {
      chunks_.push_back(chunk);
      chunks_.back().live_block_count = 0;
    }
  }
  std::ranges::sort(chunks_, {}, &Chunk::id);
  snapshot_only_counts_.resize(chunks_.size());
  for (size_t index = 0; index < chunks_.size(); ++index) {
    indexes_[chunks_[index].id] = index;
  }
}

Status LiveCounts::add_entries(std::span<const MapEntry> entries) {
  for (size_t index = 0; index < entries.size(); ++index) {
    const MapEntry& entry = entries[index];
    journal_block_count_ += entry.kind == EntryKind::kJournal ? 1 : 0;
    const auto position =
        entry.kind == EntryKind::kChunk ? indexes_.find(entry.object) : indexes_.end();
    // An entry that a newer run hides may name a chunk that an edit with `keeps_runs` removed.
    if (position == indexes_.end()) {
      continue;
    }
    Chunk& chunk = chunks_[position->second];
    if (uint64_t{entry.object_offset} + entry.block_count > chunk.block_count) {
      return make_error(
          ErrorCode::kCorrupt,
          "entry with object_offset={} block_count={} exceeds the {} blocks of chunk {}",
          entry.object_offset, entry.block_count, chunk.block_count, chunk.id);
    }
    chunk.live_block_count += entry.block_count;
    if (is_snapshot_only(entries, index, is_writable_)) {
      snapshot_only_counts_[position->second] += entry.block_count;
    }
  }
  return {};
}

}  // namespace caldera
