#include "protocol/space_balance.h"

#include <algorithm>

#include "protocol/geometry.h"

namespace caldera {

SpaceBalance::SpaceBalance(std::span<const proto::NodeSpace* const> spaces) {
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  for (const proto::NodeSpace* const space : spaces) {
    used_bytes += space->used_bytes();
    capacity_bytes += space->capacity_bytes();
  }
  used_fraction_ = static_cast<double>(used_bytes) / std::max<uint64_t>(capacity_bytes, 1);

  int64_t excess_bytes = 0;
  int64_t deficit_bytes = 0;
  for (const proto::NodeSpace* const space : spaces) {
    const int64_t surplus = get_surplus_bytes(*space);
    (surplus > 0 ? excess_bytes : deficit_bytes) +=
        std::max<int64_t>(std::abs(surplus) - get_tolerance_bytes(*space), 0);
  }
  imbalance_bytes_ = std::max(excess_bytes, deficit_bytes);
}

int64_t SpaceBalance::get_surplus_bytes(const proto::NodeSpace& space) const {
  return static_cast<int64_t>(space.used_bytes()) -
         static_cast<int64_t>(used_fraction_ * space.capacity_bytes());
}

int64_t SpaceBalance::get_tolerance_bytes(const proto::NodeSpace& space) {
  constexpr uint64_t kMaxFragmentSize = uint64_t{get_row_count(kMaxChunkBlockCount)} * kRowSize;
  return std::clamp(kMaxFragmentSize, space.capacity_bytes() / 50, space.capacity_bytes() / 20);
}

// A node with more than its largest share does not fill up, and the others take the rest. That
// lowers the shares, so each pass finds more such nodes.
uint64_t compute_evenly_available_bytes(std::span<const proto::NodeSpace* const> spaces) {
  constexpr double kMaxShareFactor = 3;
  constexpr int kMaxPassCount = 16;
  double capacity_bytes = 0;
  double byte_count = 0;
  for (const proto::NodeSpace* const space : spaces) {
    capacity_bytes += static_cast<double>(space->capacity_bytes());
    byte_count += static_cast<double>(space->user_available_bytes());
  }
  for (int pass = 0; pass < kMaxPassCount && byte_count > 0; ++pass) {
    double other_share = 1;
    double other_bytes = 0;
    for (const proto::NodeSpace* const space : spaces) {
      const double max_share =
          kMaxShareFactor * static_cast<double>(space->capacity_bytes()) / capacity_bytes;
      const auto available_bytes = static_cast<double>(space->user_available_bytes());
      if (available_bytes > max_share * byte_count) {
        other_share -= max_share;
      } else {
        other_bytes += available_bytes;
      }
    }
    if (other_bytes >= other_share * byte_count) {
      break;
    }
    byte_count = other_bytes / other_share;
  }
  return static_cast<uint64_t>(byte_count);
}

}  // namespace caldera
