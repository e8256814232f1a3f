#include "management/map_scanner.h"

#include <utility>

#include "management/targets.h"

namespace caldera::management {
namespace {

constexpr size_t kMapCacheSize = 64 * kMiB;

// Bounds the map entries in memory.
constexpr uint64_t kStepBlockCount = kGiB / kBlockSize;

}  // namespace

MapScanner::MapScanner(Context context)
    : context_(context), io_(context.cluster), maps_(io_, kMapCacheSize, 0) {}

Task<Result<MappedDisk>> MapScanner::load_snapshot(SnapshotName name) {
  CO_ASSIGN_OR_RETURN(const Targets targets,
                      co_await resolve_snapshots(context_.renew_deadline(), {name}));
  // A move between shards may replace the reference before it is loaded.
  for (MapReference failed_reference;;) {
    CO_ASSIGN_OR_RETURN(const auto snapshots,
                        co_await get_snapshots(context_.renew_deadline(), targets));
    const MapReference reference = from_proto(snapshots.front().reference());
    Result<MappedDisk> disk = co_await load_version(reference, snapshots.front().size_bytes());
    if (!has_error(disk, ErrorCode::kNotFound) ||
        std::exchange(failed_reference, reference) == reference) {
      co_return disk;
    }
  }
}

Task<Result<MappedDisk>> MapScanner::load_version(MapReference reference, uint64_t size_bytes) {
  CO_ASSIGN_OR_RETURN(auto view, co_await MapView::load_snapshot(maps_, reference));
  co_return MappedDisk{std::move(view), size_bytes};
}

Task<Status> MapScanner::compare_disks(MappedDisk base, MappedDisk target,
                                       std::function<void(const ComparedRange&)> visit_range) {
  const uint64_t block_count = divide_round_up(target.size_bytes, kBlockSize);
  for (uint64_t block = 0; block < block_count; block += kStepBlockCount) {
    CO_ASSIGN_OR_RETURN(const auto extents,
                        co_await compare_views(base.view.get(), *target.view, block,
                                               std::min(block + kStepBlockCount, block_count)));
    for (const ComparedExtent& extent : extents) {
      const uint64_t offset = extent.first_block * kBlockSize;
      const uint64_t end = std::min(extent.end_block * kBlockSize, target.size_bytes);
      visit_range({offset, end - offset, extent.is_changed, extent.is_zero});
    }
    co_await yield_to_loop();
  }
  co_return Status();
}

}  // namespace caldera::management
