#include "wal/zone_table.h"

namespace caldera::wal {

LogPosition ZoneTable::get_end() const {
  return zones_.empty() ? 0 : (zones_.rbegin()->first + 1) * zone_size_;
}

bool ZoneTable::contains(LogPosition position, uint64_t length) const {
  if (position > get_end() || length > get_end() - position) {
    return false;
  }
  for (uint64_t index = get_zone_index(position); index * zone_size_ < position + length; ++index) {
    if (!zones_.contains(index)) {
      return false;
    }
  }
  return true;
}

ZoneTable::Mapping ZoneTable::map_range(LogPosition position, uint64_t length) const {
  Mapping mapping{.offset = position % zone_size_};
  for (uint64_t index = get_zone_index(position); index * zone_size_ < position + length; ++index) {
    const SharedAllocation& zone = mapping.zones.emplace_back(zones_.at(index));
    mapping.extents.insert(mapping.extents.end(), zone->get_extents().begin(),
                           zone->get_extents().end());
  }
  return mapping;
}

void ZoneTable::insert_zone(uint64_t index, SharedAllocation allocation) {
  zones_.emplace(index, std::move(allocation));
}

}  // namespace caldera::wal
