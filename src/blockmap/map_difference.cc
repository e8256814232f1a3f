#include "blockmap/map_difference.h"

#include <algorithm>

namespace caldera {
namespace {

bool is_zero(const Location& location) { return location.entry.kind == EntryKind::kZero; }

// Compaction may move a block and raise its version between two lookups, so neither identifies a
// write. But it never raises a version past a retained one: two versions of one map show the same
// write exactly if neither entry is newer than the older of them.
bool is_same_write(MapView& left_view, const Location& left, MapView& right_view,
                   const Location& right) {
  const MapReference left_source = left_view.get_source(left);
  const MapReference right_source = right_view.get_source(right);
  return left_source.shard == right_source.shard && left_source.map == right_source.map &&
         std::max(left.entry.version, right.entry.version) <=
             std::min(left_source.version, right_source.version);
}

void append_extent(std::vector<ComparedExtent>& extents, const ComparedExtent& extent) {
  if (!extents.empty() && extents.back().is_changed == extent.is_changed &&
      extents.back().is_zero == extent.is_zero) {
    extents.back().end_block = extent.end_block;
  } else {
    extents.push_back(extent);
  }
}

}  // namespace

Task<Result<std::vector<ComparedExtent>>> compare_views(MapView* base, MapView& target,
                                                        uint64_t first_block, uint64_t end_block) {
  const auto block_count = static_cast<uint32_t>(end_block - first_block);
  LocationList base_locations{{.entry = {.first_block = first_block, .block_count = block_count}}};
  if (base != nullptr) {
    CO_ASSIGN_OR_RETURN(base_locations, co_await base->find_locations(first_block, end_block));
  }
  CO_ASSIGN_OR_RETURN(const LocationList target_locations,
                      co_await target.find_locations(first_block, end_block));

  std::vector<ComparedExtent> extents;
  auto before = base_locations.cbegin();
  auto after = target_locations.cbegin();
  for (uint64_t block = first_block; block < end_block;) {
    const uint64_t extent_end =
        std::min(before->entry.get_end_block(), after->entry.get_end_block());
    // Compaction drops zero entries, so their versions mean nothing.
    const bool is_changed = base == nullptr || is_zero(*before) || is_zero(*after)
                                ? is_zero(*before) != is_zero(*after)
                                : !is_same_write(*base, *before, target, *after);
    append_extent(extents, {block, extent_end, is_changed, is_zero(*after)});
    block = extent_end;
    before += before->entry.get_end_block() == block ? 1 : 0;
    after += after->entry.get_end_block() == block ? 1 : 0;
  }
  co_return extents;
}

}  // namespace caldera
