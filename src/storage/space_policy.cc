#include "storage/space_policy.h"

#include <algorithm>
#include <bit>

#include "base/units.h"

namespace caldera::storage {
namespace {

constexpr uint64_t kZonesPerDisk = 256;
constexpr uint64_t kMinZoneSize = 32 * kKiB;
constexpr uint64_t kMaxZoneSize = 4 * kMiB;

// The log takes whole zones, so a write may exceed its class's limit by one.
constexpr uint64_t kDeletionReserveZones = 2;
constexpr uint64_t kCleanerReserveZones = 4;

// Room for four fragments of the largest chunk.
constexpr uint64_t kMinClassReserve = 17 * kMiB;

// 2% of a large disk, and at most 1/14 of a small one.
uint64_t get_class_reserve(uint64_t capacity_bytes) {
  return std::max(capacity_bytes / 50, std::min(capacity_bytes / 14, kMinClassReserve));
}

}  // namespace

uint32_t choose_zone_size(uint64_t capacity_bytes) {
  return std::clamp(std::bit_floor(capacity_bytes / kZonesPerDisk), kMinZoneSize, kMaxZoneSize);
}

uint64_t SpaceState::get_available_bytes(proto::SpaceClass space_class) const {
  const uint64_t higher_class_count = proto::SPACE_CLASS_RECLAIM - space_class;
  return subtract_saturating(
      get_relocation_budget(),
      kCleanerReserveZones * zone_size + higher_class_count * get_class_reserve(capacity_bytes));
}

uint64_t SpaceState::get_relocation_budget() const {
  return subtract_saturating(free_bytes, checkpoint_size + kDeletionReserveZones * zone_size);
}

}  // namespace caldera::storage
