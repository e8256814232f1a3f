#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "wal/extent_allocator.h"

namespace caldera::wal {

// A byte offset in the log. It only increases, and is independent of the location on the disk.
using LogPosition = uint64_t;

// Bounds recovered positions, so that adding a length cannot overflow.
inline constexpr LogPosition kMaxLogPosition = uint64_t{1} << 62;

inline constexpr uint32_t kMinZoneSize = 4 * kPageSize;

constexpr bool is_valid_zone_size(uint32_t size) {
  return size >= kMinZoneSize && size % kPageSize == 0;
}

// Maps log positions to extents. Zone N holds the positions from N * zone_size.
class ZoneTable {
 public:
  // The location of a range of the log. Its extents are not reused while this object exists.
  struct Mapping {
    ExtentList extents;
    uint64_t offset = 0;  // Of the range within `extents`.
    absl::InlinedVector<SharedAllocation, 2> zones;
  };

  explicit ZoneTable(uint32_t zone_size) : zone_size_(zone_size) {}

  uint32_t get_zone_size() const { return zone_size_; }
  uint64_t get_zone_index(LogPosition position) const { return position / zone_size_; }
  const absl::btree_map<uint64_t, SharedAllocation>& get_allocations() const { return zones_; }

  // The position after the last zone.
  LogPosition get_end() const;

  // Whether zones hold all `length` bytes at `position`.
  bool contains(LogPosition position, uint64_t length) const;

  // contains(position, length) must hold.
  Mapping map_range(LogPosition position, uint64_t length) const;

  void insert_zone(uint64_t index, SharedAllocation allocation);
  void erase_zone(uint64_t index) { zones_.erase(index); }

 private:
  uint32_t zone_size_;
  absl::btree_map<uint64_t, SharedAllocation> zones_;
};

}  // namespace caldera::wal
