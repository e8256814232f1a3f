#include "management/changes.h"

#include "management/map_scanner.h"
#include "management/snapshots.h"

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

Task<Result<Usage>> measure_usage(std::string name, MappedDisk previous, MappedDisk disk) {
  Usage usage{.name = std::move(name), .size_bytes = disk.size_bytes};
  CO_RETURN_IF_ERROR(
      co_await MapScanner::compare_disks(previous, disk, [&](const ComparedRange& range) {
        if (!range.is_zero) {
          usage.allocated_bytes += range.length;
          usage.used_bytes += range.is_changed ? range.length : 0;
        }
      }));
  co_return usage;
}

}  // namespace

Task<Result<std::vector<ChangedRange>>> list_changed_ranges(Context context, SnapshotName base,
                                                            SnapshotName target) {
  MapScanner scanner(context);
  CO_ASSIGN_OR_RETURN(const MappedDisk base_disk, co_await scanner.load_snapshot(base));
  CO_ASSIGN_OR_RETURN(const MappedDisk target_disk, co_await scanner.load_snapshot(target));
  std::vector<ChangedRange> ranges;
  CO_RETURN_IF_ERROR(
      co_await MapScanner::compare_disks(base_disk, target_disk, [&](const ComparedRange& range) {
        if (range.is_changed) {
          append_range(ranges, {range.offset, range.length, range.is_zero});
        }
      }));
  co_return ranges;
}

Task<Result<std::vector<Usage>>> list_usage(Context context, std::string volume) {
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await list_snapshots(context, volume));
  MapScanner scanner(context);
  std::vector<Usage> usage;
  MappedDisk previous;
  for (const SnapshotInfo& snapshot : snapshots) {
    const SnapshotName name{volume, snapshot.name};
    CO_ASSIGN_OR_RETURN(const MappedDisk disk, co_await scanner.load_snapshot(name));
    CO_ASSIGN_OR_RETURN(Usage row, co_await measure_usage(format_snapshot_name(name),
                                                          std::exchange(previous, disk), disk));
    usage.push_back(std::move(row));
  }
  CO_ASSIGN_OR_RETURN(const MappedDisk disk, co_await scanner.load_volume(volume));
  CO_ASSIGN_OR_RETURN(Usage row, co_await measure_usage(volume, previous, disk));
  usage.push_back(std::move(row));
  co_return usage;
}

}  // namespace caldera::management
