#include "metadata/jobs/merge_policy.h"

#include <algorithm>

#include "base/assert.h"

namespace caldera {
namespace {

// Fewer runs are not worth a job while the older ones are claimed.
constexpr size_t kMinConcurrentMergeRunCount = 3;

}  // namespace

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
  CALDERA_ASSERT(start >= first_unclaimed_index && start < run_count);
  return start;
}

}  // namespace caldera
