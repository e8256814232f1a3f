#include "protocol/space_policy.h"

#include "base/assert.h"

namespace caldera {
namespace {

// The other fractions of free space, in descending order.
constexpr double kLowFreeFraction = 0.2;
constexpr double kFullPauseFreeFraction = 0.1;
constexpr double kWorkingFreeFraction = 0.05;
constexpr double kNoPauseFreeFraction = 0.03;
constexpr double kMoveFreeFraction = kLowFreeWatermark / 2;  // Writes cannot starve repair.
constexpr double kMinThrottleFreeFraction = 0.002;           // A full cluster reaches ENOSPC.

// A reserve unit holds a fragment of a usual chunk on all but tiny disks, and 8 of the largest
// fragments on disks of 4 GiB or more.
constexpr uint64_t kBaseReserveUnit = 1 * kMiB;
constexpr uint64_t kMaxReserveUnit = 32 * kMiB;

constexpr Duration kDelayPerBlock = 100us;  // At half of kLowFreeWatermark.
// The time constant with which conserved space decays.
constexpr Duration kConservationTime = 2min;
constexpr Duration kMaxWriteDelay = 1s;

uint64_t get_reserve_unit(uint64_t capacity_bytes) {
  return std::min({kMaxReserveUnit, kBaseReserveUnit + capacity_bytes / 128, capacity_bytes / 28});
}

uint64_t scale_bytes(uint64_t byte_count, double factor) {
  return static_cast<uint64_t>(static_cast<double>(byte_count) * factor);
}

// Maps [low, high] to [0, 1].
double normalize_fraction(double fraction, double low, double high) {
  return std::clamp((fraction - low) / (high - low), 0.0, 1.0);
}

}  // namespace

uint64_t get_reserved_bytes(proto::SpaceClass space_class, uint64_t capacity_bytes) {
  const uint64_t unit = get_reserve_unit(capacity_bytes);
  switch (space_class) {
    case proto::SPACE_CLASS_RECLAIM:
      return 0;
    case proto::SPACE_CLASS_DESTAGE:
      return 2 * unit;
    case proto::SPACE_CLASS_REPAIR:
      return 3 * unit;
    case proto::SPACE_CLASS_USER:
      return 4 * unit;
    case proto::SPACE_CLASS_MOVE:
      return 4 * unit + scale_bytes(capacity_bytes, kMoveFreeFraction);
    default:
      return 4 * unit + scale_bytes(capacity_bytes, kLowFreeWatermark);
  }
}

bool has_space_for(proto::SpaceClass space_class, const proto::NodeSpace& space) {
  CALDERA_ASSERT(space_class <= proto::SPACE_CLASS_USER);
  return space.user_available_bytes() >
         get_reserved_bytes(space_class, space.capacity_bytes()) -
             get_reserved_bytes(proto::SPACE_CLASS_USER, space.capacity_bytes());
}

double compute_victim_selectivity(const ClusterSpace& space) {
  return normalize_fraction(space.get_free_fraction(), kLowFreeWatermark, kHighFreeWatermark);
}

double compute_pause_weight(double free_fraction) {
  return normalize_fraction(free_fraction, kNoPauseFreeFraction, kFullPauseFreeFraction);
}

// Half of the reserve for compaction, and a part of the free space that writes do not miss.
uint64_t compute_relocation_budget(const ClusterSpace& space, size_t node_count) {
  return node_count * get_reserve_unit(space.get_total_bytes() / node_count) +
         space.available_bytes / 8;
}

bool is_outage(double absent_fraction) { return absent_fraction >= kLowFreeWatermark; }

bool has_working_space(uint64_t data_bytes, uint64_t capacity_bytes) {
  return data_bytes <= scale_bytes(capacity_bytes, 1 - kWorkingFreeFraction);
}

// The target shrinks first, so that writes do not wait when the free space drops suddenly. The
// minimum keeps the chunks of a full cluster large, and its destages within their reserve.
JournalBudget compute_journal_budget(const ClusterSpace& space, uint64_t configured_block_count) {
  const auto configured_count = static_cast<double>(configured_block_count);
  if (space.get_total_bytes() == 0) {
    return {configured_count, configured_count};
  }
  const double writable_count = static_cast<double>(space.get_writable_bytes()) / kBlockSize;
  const double total_count =
      static_cast<double>(to_data_bytes(space.get_total_bytes())) / kBlockSize;
  const double min_count = std::min(configured_count / 20, 1 + total_count / 128);
  return {std::clamp(writable_count / 4, min_count, configured_count),
          std::clamp(writable_count * 3 / 4, min_count, configured_count)};
}

Duration compute_write_delay(const ClusterSpace& space, uint64_t block_count,
                             bool conserves_space) {
  using Seconds = std::chrono::duration<double>;
  const auto compute_scarcity = [&](double min_free_fraction) {
    return std::max(kLowFreeWatermark / std::max(space.get_free_fraction(), min_free_fraction) - 1,
                    0.0);
  };
  Seconds block_delay = kDelayPerBlock * compute_scarcity(kMinThrottleFreeFraction);
  if (conserves_space) {
    const double block_fraction =
        1.0 / (to_data_bytes(space.get_total_bytes()) / double{kBlockSize} + 1);
    block_delay =
        std::max<Seconds>(block_delay, kConservationTime * (block_fraction / kLowFreeWatermark) *
                                           compute_scarcity(block_fraction));
  }
  return std::chrono::duration_cast<Duration>(
      std::min<Seconds>(block_delay * block_count, kMaxWriteDelay));
}

// With little free space, a small surplus already fills a node. The lower bound is above the
// resolution of the cluster view.
uint64_t compute_imbalance_limit(uint64_t capacity_bytes, double free_fraction) {
  return scale_bytes(capacity_bytes, std::clamp(free_fraction / 2, 0.01, 0.05));
}

bool is_low(const ClusterSpace& space, uint64_t dead_bytes) {
  return space.available_bytes + dead_bytes <
         scale_bytes(space.get_total_bytes(), kLowFreeFraction);
}

}  // namespace caldera
