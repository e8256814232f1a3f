#include "management/map_scanner.h"

#include <utility>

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
  co_return co_await load_target(targets.front());
}

Task<Result<MappedDisk>> MapScanner::load_target(Target target) {
  const Targets targets{std::move(target)};
  CO_ASSIGN_OR_RETURN(const auto snapshots,
                      co_await get_snapshots(context_.renew_deadline(), targets));
  MovableSnapshot::ReferenceLoader loader = [this, targets, expected = snapshots.front()] {
    return load_reference(targets, expected);
  };
  CO_ASSIGN_OR_RETURN(auto snapshot,
                      co_await MovableSnapshot::open_snapshot(maps_, std::move(loader)));
  co_return MappedDisk{std::move(snapshot), snapshots.front().size_bytes()};
}

Task<Result<MapReference>> MapScanner::load_reference(const Targets& target,
                                                      proto::SnapshotInfo expected) {
  const auto get_identity = [](const proto::SnapshotInfo& info) {
    return std::pair(from_proto(info.has_origin() ? info.origin() : info.reference()),
                     info.created_at_ms());
  };
  CO_ASSIGN_OR_RETURN(const auto snapshots,
                      co_await get_snapshots(context_.renew_deadline(), target));
  if (get_identity(snapshots.front()) != get_identity(expected)) {
    co_return make_error(ErrorCode::kNotFound, "'{}' is now the name of a different snapshot",
                         target.front().name);
  }
  co_return from_proto(snapshots.front().reference());
}

Task<Status> MapScanner::compare_disks(MappedDisk base, MappedDisk target,
                                       std::function<void(const ComparedRange&)> visit_range) {
  const uint64_t block_count = divide_round_up(target.size_bytes, kBlockSize);
  for (uint64_t block = 0; block < block_count; block += kStepBlockCount) {
    CO_ASSIGN_OR_RETURN(const auto extents, co_await target.snapshot->compare_with(
                                                base.snapshot.get(), block,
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
