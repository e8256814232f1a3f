#include "metadata/jobs/compaction_policy.h"

#include <algorithm>
#include <cmath>

#include "protocol/victim_selection.h"

namespace caldera {
namespace {

constexpr ReclaimThresholds kIdleThresholds = {.min_gain = 0.03, .min_scan_yield = 0.01};
constexpr ReclaimThresholds kCriticalThresholds = {
    .min_gain = 0.02, .min_scan_yield = 0.03, .scan_overhead_entry_count = 4096};
constexpr double kHighWatermarkMinScore = 4;
constexpr double kHighWatermarkMinScanYield = 0.5;

constexpr uint64_t kMaxEntriesPerCoalescedBlock = 256;

// Fewer runs are not worth a job while the older ones are claimed.
constexpr size_t kMinConcurrentMergeRunCount = 3;

}  // namespace

ReclaimThresholds compute_reclaim_thresholds(const ClusterSpace& space, bool is_idle) {
  const double selectivity = compute_victim_selectivity(space);
  ReclaimThresholds thresholds = kCriticalThresholds;
  if (is_idle) {
    thresholds = kIdleThresholds;
    thresholds.min_gain =
        std::lerp(kCriticalThresholds.min_gain, kIdleThresholds.min_gain, selectivity);
  } else {
    thresholds.min_score = kHighWatermarkMinScore * selectivity * selectivity;
    thresholds.min_scan_yield =
        std::lerp(thresholds.min_scan_yield, kHighWatermarkMinScanYield, selectivity);
  }
  return thresholds;
}

uint64_t count_entries(const RangeState& range) {
  uint64_t entry_count = 0;
  for (const StoredRun& stored : range.runs) {
    entry_count += stored.run.entry_count;
  }
  return entry_count;
}

bool may_need_compaction(const MapState& map, const RangeState& range) {
  return range.runs.size() > 1 || range.has_lost_data() || map.has_released_versions(range) ||
         range.chunks.size() >= kMinCoalescedChunkCount ||
         range.chunks.get_live_block_count() < range.chunks.get_stored_block_count();
}

bool is_scan_worthwhile(const MapState& map, const RangeState& range,
                        const proto::CompactionJob& job, const ReclaimThresholds& thresholds) {
  // What a released version frees is unknown until the runs are merged.
  if (map.has_released_versions(range)) {
    return true;
  }
  const std::vector<Chunk> chunks(range.chunks.begin(), range.chunks.end());
  const VictimSelection selection = select_victims(chunks, job);
  const OverwriteCounts overwrites = range.get_overwrite_counts();
  uint64_t expected_block_count =
      selection.reclaimable_block_count +
      std::min(overwrites.written_block_count + overwrites.zeroed_block_count,
               range.chunks.get_live_block_count());
  if (selection.coalesces_small_chunks) {
    // A chunk's metadata and padding cost about as much as a stripe of blocks.
    expected_block_count += selection.victims.size() * kDataFragmentCount;
  }
  const uint64_t cost = count_entries(range) + thresholds.scan_overhead_entry_count;
  return expected_block_count > 0 && static_cast<double>(expected_block_count) >=
                                         thresholds.min_scan_yield * static_cast<double>(cost);
}

bool is_coalescing_worthwhile(const RangeState& range, const proto::CompactionJob& job) {
  const std::vector<Chunk> chunks(range.chunks.begin(), range.chunks.end());
  const VictimSelection selection = select_victims(chunks, job);
  uint64_t block_count = 0;
  for (const Chunk* const victim : selection.victims) {
    block_count += victim->live_block_count;
  }
  // Fewer blocks would form a small chunk again, or cost less than the merge that moves them.
  return selection.coalesces_small_chunks &&
         block_count >= job.relocation().small_chunk_block_count() &&
         block_count >= count_entries(range) / kMaxEntriesPerCoalescedBlock;
}

std::optional<size_t> choose_merge_start(const RangeState& range, size_t first_unclaimed_index,
                                         size_t max_run_count) {
  const size_t run_count = range.runs.size();
  const size_t min_input_count = first_unclaimed_index == 0 ? 2 : kMinConcurrentMergeRunCount;
  if (run_count <= max_run_count || run_count < first_unclaimed_index + min_input_count) {
    return std::nullopt;
  }
  // Merges the fewest runs that leave each run larger than all newer ones together.
  size_t start =
      std::max(first_unclaimed_index, std::min(run_count - min_input_count, max_run_count - 1));
  uint64_t newer_entry_count = 0;
  for (size_t index = run_count; index-- > first_unclaimed_index;) {
    const uint64_t entry_count = range.runs[index].run.entry_count;
    if (entry_count <= newer_entry_count) {
      start = std::min(start, index);
    }
    newer_entry_count += entry_count;
  }
  return start;
}

}  // namespace caldera
