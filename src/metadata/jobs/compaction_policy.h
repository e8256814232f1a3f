// Weighs what a compaction of all runs of one range frees against its cost. See
// journal/compaction-policy.md.
#pragma once

#include "metadata/shard/map_state.h"
#include "protocol/victim_selection.h"

namespace caldera {

// The victims with the highest scores, as many as best amortize the merge of the range's runs.
struct CleaningBatch {
  double score = 0;  // Their mean score, after that cost. 0 without victims.
  uint64_t live_block_count = 0;
};

CleaningBatch find_cleaning_batch(const RangeState& range, const VictimSelection& selection,
                                  const proto::RelocationPolicy& policy);

// Whether any conditions could lead to a job for `range` while it does not change.
bool may_need_compaction(const MapState& map, const RangeState& range);

// Whether so many blocks may have died since the last merge of all runs that they should be
// counted, or `selection` frees as many. See compute_min_scan_yield().
bool is_scan_worthwhile(const RangeState& range, const VictimSelection& selection,
                        double busy_min_yield, bool is_idle);

// In a large shard, a range may have a tenth of `max_chunk_count` beyond what its data needs.
bool has_too_many_chunks(const RangeState& range, size_t max_chunk_count, bool is_large_shard);

// Whether `selection` coalesces enough chunks for a merge of all runs, even if it frees nothing.
bool is_coalescing_worthwhile(const RangeState& range, const VictimSelection& selection,
                              const proto::RelocationPolicy& policy);

uint64_t count_entries(const RangeState& range);

// An upper bound of the blocks that have died since the last merge of all runs.
uint64_t count_overwritten_blocks(const RangeState& range);

}  // namespace caldera
