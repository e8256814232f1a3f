#include "management/changes.h"

#include "management/map_scanner.h"
#include "management/transfer.h"

namespace caldera::management {
namespace {

void append_range(std::vector<ChangedRange>& ranges, const ChangedRange& range) {
  if (!ranges.empty() && ranges.back().is_zero == range.is_zero &&
      ranges.back().offset + ranges.back().length == range.offset) {
    ranges.back().length += range.length;
  } else {
    ranges.push_back(range);
  }
}

}  // namespace

Task<Result<std::vector<ChangedRange>>> list_changed_ranges(Context context, SnapshotName base,
                                                            SnapshotName target) {
  const Duration timeout = context.deadline - get_time();
  MapScanner scanner(context);
  CO_ASSIGN_OR_RETURN(const MappedDisk base_disk, co_await scanner.load_snapshot(base));
  CO_ASSIGN_OR_RETURN(const MappedDisk target_disk, co_await scanner.load_snapshot(target));
  std::vector<ChangedRange> ranges;
  const Interruption stall;
  StallDetector stall_detector(timeout, stall);
  const auto visit_range = [&](const ComparedRange& range) {
    stall_detector.record_progress();
    if (range.is_changed) {
      append_range(ranges, {range.offset, range.length, range.is_zero});
    }
  };
  CO_RETURN_IF_ERROR(co_await run_until_interrupted(
      MapScanner::compare_disks(base_disk, target_disk, visit_range), stall));
  co_return ranges;
}

}  // namespace caldera::management
