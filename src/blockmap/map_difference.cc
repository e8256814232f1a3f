#include "blockmap/map_difference.h"

#include <algorithm>

#include "blockmap/overlay.h"

namespace caldera {
namespace {

bool is_zero(const Location& location) { return location.entry.kind == EntryKind::kZero; }

// Compaction may move a block and raise its version between two lookups, so neither identifies a
// write. But it never raises a version past a retained one: two versions of one map show the same
// write exactly if neither entry is newer than the older of them.
bool is_same_write(const Location& left, const Location& right) {
  const MapReference& left_source = left.view->get_reference();
  const MapReference& right_source = right.view->get_reference();
  return left_source.shard == right_source.shard && left_source.map == right_source.map &&
         std::max(left.entry.version, right.entry.version) <=
             std::min(left_source.version, right_source.version);
}

bool is_changed(const Location& before, const Location& after) {
  if (before.entry.kind == EntryKind::kUnknown || after.entry.kind == EntryKind::kUnknown) {
    return true;
  }
  // Compaction drops zero entries, so their versions mean nothing.
  return is_zero(before) || is_zero(after) ? is_zero(before) != is_zero(after)
                                           : !is_same_write(before, after);
}

LocationList make_zero_locations(uint64_t first_block, uint64_t end_block) {
  return {{.entry = {.first_block = first_block,
                     .block_count = static_cast<uint32_t>(end_block - first_block)}}};
}

// Calls `visit(blocks, before, after)` for each overlap of two lists that cover the same blocks.
void visit_overlaps(const LocationList& base, const LocationList& target, auto visit) {
  for (auto before = base.begin(), after = target.begin(); after != target.end();) {
    const BlockInterval blocks{
        std::max(before->entry.first_block, after->entry.first_block),
        std::min(before->entry.get_end_block(), after->entry.get_end_block())};
    visit(blocks, *before, *after);
    before += before->entry.get_end_block() == blocks.end_block ? 1 : 0;
    after += after->entry.get_end_block() == blocks.end_block ? 1 : 0;
  }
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
  LocationList base_locations = make_zero_locations(first_block, end_block);
  if (base != nullptr) {
    CO_ASSIGN_OR_RETURN(base_locations, co_await base->find_locations(first_block, end_block));
  }
  CO_ASSIGN_OR_RETURN(const LocationList target_locations,
                      co_await target.find_locations(first_block, end_block));

  std::vector<ComparedExtent> extents;
  visit_overlaps(base_locations, target_locations,
                 [&](BlockInterval blocks, const Location& before, const Location& after) {
                   append_extent(extents, {blocks.first_block, blocks.end_block,
                                           is_changed(before, after), is_zero(after)});
                 });
  co_return extents;
}

Task<Result<LocationList>> find_inherited_changes(MapView* base, const LocationList& locations) {
  const uint64_t first_block = locations.front().entry.first_block;
  const uint64_t end_block = locations.back().entry.get_end_block();
  LocationList base_locations = make_zero_locations(first_block, end_block);
  if (base != nullptr) {
    CO_ASSIGN_OR_RETURN(base_locations,
                        co_await base->find_partial_locations(first_block, end_block));
  }
  LocationList changes;
  visit_overlaps(base_locations, locations,
                 [&](BlockInterval blocks, const Location& before, const Location& after) {
                   if (after.ancestor_depth != 0 && is_changed(before, after)) {
                     changes.emplace_back(after).entry =
                         after.entry.get_overlap(blocks.first_block, blocks.end_block);
                   }
                 });
  co_return changes;
}

}  // namespace caldera
