// Decides whether one range needs a compaction. See journal/compaction-policy.md.
#pragma once

#include <optional>

#include "metadata/shard/map_state.h"
#include "protocol/job.pb.h"
#include "protocol/space_policy.h"

namespace caldera {

// How much a job must reclaim for what it costs. All ranges of a shard get the same thresholds.
struct ReclaimThresholds {
  double min_gain = 0;  // As in proto::RelocationPolicy.
  double min_score = 0;
  // The blocks that a merge of all runs must be expected to free, for each entry that it reads.
  double min_scan_yield = 0;
  uint64_t scan_overhead_entry_count = 0;  // The fixed cost of a job.
};

ReclaimThresholds compute_reclaim_thresholds(const ClusterSpace& space, bool is_idle);

// Whether any thresholds could lead to a job for `range` while it does not change.
bool may_need_compaction(const MapState& map, const RangeState& range);

// Whether a merge of all runs, as `job` describes it, is worth its cost.
bool is_scan_worthwhile(const MapState& map, const RangeState& range,
                        const proto::CompactionJob& job, const ReclaimThresholds& thresholds);

// Whether `job`, which covers all runs, would coalesce enough chunks even if it reclaimed nothing.
bool is_coalescing_worthwhile(const RangeState& range, const proto::CompactionJob& job);

// Returns the index from which the runs of `range` should be merged to bound their number, if they
// should. It is at least `first_unclaimed_index`.
std::optional<size_t> choose_merge_start(const RangeState& range, size_t first_unclaimed_index,
                                         size_t max_run_count);

uint64_t count_entries(const RangeState& range);

}  // namespace caldera
