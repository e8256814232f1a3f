#include "metadata/shard/table_scan.h"

namespace caldera {

std::optional<TableCursor> scan_tables(const ShardState& state, TableCursor start,
                                       size_t object_count, const TableVisitor& visit_table) {
  size_t visited_count = 0;
  for (auto position = state.maps.lower_bound(start.map); position != state.maps.end();
       ++position) {
    const MapState& map = *position->second;
    const uint64_t first_table = map.id == start.map ? start.table : 0;
    if (first_table == 0) {
      if (visited_count >= object_count) {
        return TableCursor{map.id, 0};
      }
      visit_table(map.segments, map.tail_chunks);
      visited_count += 1 + map.segments.size() + map.tail_chunks.size();
    }
    for (auto range = map.ranges.lower_bound(std::max<uint64_t>(first_table, 1) - 1);
         range != map.ranges.end(); ++range) {
      if (visited_count >= object_count) {
        return TableCursor{map.id, range->first + 1};
      }
      visit_table({}, range->second->chunks);
      visited_count += 1 + range->second->chunks.size();
    }
  }
  return std::nullopt;
}

}  // namespace caldera
