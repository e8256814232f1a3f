#include "metadata/jobs/compaction_policy.h"

#include <algorithm>

namespace caldera {
namespace {

// A job costs as much as merging the first number of entries, and copying a block the second.
constexpr uint64_t kJobOverheadEntryCount = 4096;
constexpr double kEntriesPerCopiedBlock = 48;

constexpr double kIdleMinScanYield = 0.01;
constexpr uint64_t kMaxEntriesPerCoalescedBlock = 256;
constexpr uint64_t kMinMeanChunkBlockCount = kMaxChunkBlockCount * 7 / 8;

size_t count_padded_chunks(const RangeState& range) {
  size_t count = 0;
  for (const Chunk& chunk : range.chunks) {
    count += chunk.live_block_count > 0 && chunk.block_count < kPaddedChunkBlockCount ? 1 : 0;
  }
  return count;
}

}  // namespace

uint64_t count_entries(const RangeState& range) {
  uint64_t entry_count = 0;
  for (const StoredRun& stored : range.runs) {
    entry_count += stored.run.entry_count;
  }
  return entry_count;
}

uint64_t count_overwritten_blocks(const RangeState& range) {
  const OverwriteCounts overwrites = range.get_overwrite_counts();
  return std::min(overwrites.written_block_count + overwrites.zeroed_block_count,
                  range.chunks.get_live_block_count());
}

CleaningBatch find_cleaning_batch(const RangeState& range, const VictimSelection& selection,
                                  const proto::RelocationPolicy& policy) {
  const double merge_cost =
      static_cast<double>(count_entries(range) + kJobOverheadEntryCount) / kEntriesPerCopiedBlock;
  CleaningBatch batch;
  double score_sum = 0;
  for (const Chunk* const victim : selection.victims) {
    const double score = compute_victim_score(*victim, policy);
    if (score <= batch.score) {
      break;
    }
    score_sum += score * victim->live_block_count;
    batch.live_block_count += victim->live_block_count;
    batch.score = score_sum / (static_cast<double>(batch.live_block_count) + merge_cost);
  }
  return batch;
}

bool may_need_compaction(const MapState& map, const RangeState& range) {
  return range.runs.size() > 1 || range.has_lost_data() || map.has_released_versions(range) ||
         range.chunks.size() >= kMinCoalescedChunkCount || count_overwritten_blocks(range) > 0 ||
         range.chunks.get_live_block_count() < range.chunks.get_stored_block_count() ||
         count_padded_chunks(range) >= kMinPaddedChunkCount;
}

bool is_scan_worthwhile(const RangeState& range, const VictimSelection& selection,
                        double busy_min_yield, bool is_idle) {
  uint64_t expected_block_count =
      selection.reclaimable_block_count + count_overwritten_blocks(range);
  if (selection.coalesces_small_chunks) {
    // A chunk's metadata and padding cost about as much as a stripe of blocks.
    expected_block_count += selection.victims.size() * kDataFragmentCount;
  }
  const uint64_t cost = count_entries(range) + (is_idle ? 0 : kJobOverheadEntryCount);
  const double min_yield = is_idle ? kIdleMinScanYield : busy_min_yield;
  return expected_block_count > 0 &&
         static_cast<double>(expected_block_count) >= min_yield * static_cast<double>(cost);
}

bool has_too_many_chunks(const RangeState& range, size_t max_chunk_count, bool is_large_shard) {
  const size_t required_count = range.chunks.get_stored_block_count() / kMinMeanChunkBlockCount;
  return range.chunks.size() >
         std::max(required_count + max_chunk_count / 10, is_large_shard ? 0 : max_chunk_count);
}

// Fewer blocks would form a small chunk again, or cost less than the merge that moves them.
bool is_coalescing_worthwhile(const RangeState& range, const VictimSelection& selection,
                              const proto::RelocationPolicy& policy) {
  return selection.coalesces_small_chunks &&
         selection.live_block_count >= policy.small_chunk_block_count() &&
         selection.live_block_count >= count_entries(range) / kMaxEntriesPerCoalescedBlock;
}

}  // namespace caldera
