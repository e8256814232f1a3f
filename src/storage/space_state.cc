#include "storage/space_state.h"

#include <algorithm>
#include <bit>

#include "base/units.h"
#include "protocol/space_policy.h"

namespace caldera::storage {
namespace {

// The log keeps about 14 zones from other uses. They should not exceed 1.5% of a disk.
constexpr uint64_t kZonesPerDisk = 1024;
constexpr uint64_t kZonesPerSmallDisk = 256;
constexpr uint64_t kMinZoneSize = 32 * kKiB;
constexpr uint64_t kMaxSmallDiskZoneSize = 256 * kKiB;
constexpr uint64_t kMaxZoneSize = 4 * kMiB;

// The log takes whole zones, so a class may exceed its limit by one.
constexpr uint64_t kDeletionReserveZones = 2;
constexpr uint64_t kCleanerReserveZones = 4;

}  // namespace

uint32_t choose_zone_size(uint64_t capacity_bytes) {
  const uint64_t size =
      std::max(capacity_bytes / kZonesPerDisk,
               std::min(capacity_bytes / kZonesPerSmallDisk, kMaxSmallDiskZoneSize));
  return std::clamp(std::bit_floor(size), kMinZoneSize, kMaxZoneSize);
}

uint64_t SpaceState::get_available_bytes(proto::SpaceClass space_class) const {
  return subtract_saturating(
      get_relocation_budget() + open_zone_bytes,
      kCleanerReserveZones * zone_size + get_reserved_bytes(space_class, capacity_bytes));
}

uint64_t SpaceState::get_relocation_budget() const {
  return subtract_saturating(free_bytes, checkpoint_size + kDeletionReserveZones * zone_size);
}

uint64_t SpaceState::get_log_reserve(RecordClass record_class) const {
  const uint64_t deletion_bytes =
      record_class == RecordClass::kIndex ? 0 : kDeletionReserveZones * zone_size;
  return subtract_saturating(checkpoint_size, written_checkpoint_bytes) +
         std::max(manifest_size, deletion_bytes);
}

}  // namespace caldera::storage
