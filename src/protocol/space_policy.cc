#include "protocol/space_policy.h"

#include "base/assert.h"
#include "protocol/cluster_client.h"

namespace caldera {
namespace {

// The other fractions of free space, in descending order.
constexpr double kLowFreeFraction = 0.2;
constexpr double kFullPauseFreeFraction = 0.1;
constexpr double kWorkingFreeFraction = 0.05;
constexpr double kOutageFraction = 0.02;
constexpr double kFullRateFreeFraction = 2 * kLowFreeWatermark;
constexpr double kMoveFreeFraction = kLowFreeWatermark / 2;          // Writes cannot starve repair.
constexpr double kMinThrottleFreeFraction = kLowFreeWatermark / 10;  // Lets writes reach ENOSPC.

// Free space holds no garbage, which makes victims fuller. The policy keeps as much of it as costs
// this many relocated blocks for each destaged block.
constexpr double kFreeSpaceCost = 0.07;

// The live data is not limited to less than this fraction of disks of at least this size. Of it,
// 88% is promised to clients, and the rest holds map pages.
constexpr double kMinLiveFraction = 0.885;
constexpr uint64_t kMinLargeDiskBytes = 1 * kGiB;
// On smaller disks than this, the fixed reserves take more than the share of a failed host.
constexpr uint64_t kMinLimitedDiskBytes = 256 * kMiB;
// The spare space that holds no garbage under load: the free space and the journals.
constexpr double kOverheadFraction = 0.03;
// The write rate follows the garbage. With this much left after a failure, over half remains.
constexpr double kGarbagePerFailedByte = 1.5;
// The lower bounds of the limit on smaller disks, with at least 14 hosts and with fewer.
constexpr double kMinSmallDiskLiveFraction = 0.79;
constexpr double kMinSmallClusterLiveFraction = 0.61;
constexpr double kLowRepairFreeFraction = 0.1;

constexpr double kMinJournalFraction = 0.005;
constexpr double kMaxJournalFraction = kHighFreeWatermark / 2;  // Below that watermark.
constexpr double kReservePerJournalByte = 0.8;
constexpr double kWriteReserveFactor = 1.25;

// Two reserve units hold the map pages of a full disk, and a fragment of a relocated chunk.
constexpr uint64_t kBaseReserveUnit = 1 * kMiB;
constexpr uint64_t kMaxReserveUnit = 32 * kMiB;

constexpr Duration kDelayPerBlock = 100us;  // At half of kLowFreeWatermark.
constexpr Duration kConservationHalfTime = 30s;
constexpr Duration kMaxWriteDelay = 1s;

// So few gateways see the space fall in the replies to their own writes.
constexpr uint32_t kMaxUnlimitedGatewayCount = 4;
// Three times the view's lag, which is a heartbeat interval plus a refresh interval.
constexpr Duration kMinShareDuration = 6s;

uint64_t get_reserve_unit(uint64_t capacity_bytes) {
  return std::min({kMaxReserveUnit, 2 * kBaseReserveUnit + capacity_bytes / 1024,
                   kBaseReserveUnit + capacity_bytes / 128, capacity_bytes / 28});
}

uint64_t scale_bytes(uint64_t byte_count, double factor) {
  return static_cast<uint64_t>(static_cast<double>(byte_count) * factor);
}

// Maps [low, high] to [0, 1].
double normalize_fraction(double fraction, double low, double high) {
  return std::clamp((fraction - low) / (high - low), 0.0, 1.0);
}

}  // namespace

uint64_t compute_min_live_bytes(uint64_t live_bytes, uint64_t uncounted_bytes) {
  return uncounted_bytes < live_bytes ? live_bytes - uncounted_bytes
                                      : std::min<uint64_t>(live_bytes, 1);
}

uint64_t get_reserved_bytes(proto::SpaceClass space_class, uint64_t capacity_bytes) {
  const uint64_t unit = get_reserve_unit(capacity_bytes);
  const uint64_t step = std::min(unit, capacity_bytes / 80);
  switch (space_class) {
    case proto::SPACE_CLASS_RECLAIM:
      return 0;
    case proto::SPACE_CLASS_DESTAGE:
      return 2 * unit;
    case proto::SPACE_CLASS_REPAIR:
      return 2 * unit + step;
    case proto::SPACE_CLASS_USER:
      return 2 * (unit + step);
    case proto::SPACE_CLASS_MOVE:
      return 2 * (unit + step) + scale_bytes(capacity_bytes, kMoveFreeFraction);
    default:
      return 2 * (unit + step) + scale_bytes(capacity_bytes, kOutageFraction);
  }
}

bool has_space_for(proto::SpaceClass space_class, const proto::NodeSpace& space) {
  CALDERA_ASSERT(space_class <= proto::SPACE_CLASS_USER);
  return space.user_available_bytes() >
         get_reserved_bytes(space_class, space.capacity_bytes()) -
             get_reserved_bytes(proto::SPACE_CLASS_USER, space.capacity_bytes());
}

double compute_journal_reserve(double journal_fraction) {
  const double reserve = kReservePerJournalByte * std::min(journal_fraction, kMaxJournalFraction);
  return std::max(reserve - kFullRateFreeFraction, 0.0);
}

// The copies that a unit of free space costs fall with the square of the spare space.
double compute_write_reserve(double write_rate, Duration duration, double live_fraction) {
  const double spare_fraction = std::max(1 - live_fraction, 0.0);
  return std::min({kWriteReserveFactor * write_rate * (1.0 * duration / 1s),
                   spare_fraction * spare_fraction, kFullPauseFreeFraction});
}

double compute_min_victim_score(double free_fraction) {
  return (std::clamp(free_fraction, kFullRateFreeFraction, kHighFreeWatermark) -
          kFullRateFreeFraction) /
         kFreeSpaceCost;
}

// Half of the cluster's mean. That garbage may be unreachable, so the bound ends before the space.
double compute_min_victim_gain(double free_fraction, double live_fraction) {
  if (live_fraction == 0) {
    return 0;
  }
  const double mean_gain = std::max(1 - free_fraction - live_fraction, 0.0) / live_fraction;
  return std::min(mean_gain, 1.0) / 2 *
         normalize_fraction(free_fraction, kLowFreeWatermark / 2, kLowFreeWatermark);
}

double compute_min_scan_yield(double free_fraction) {
  return std::clamp(12 * free_fraction, 0.03, 0.5);
}

double compute_pause_weight(double free_fraction) {
  return normalize_fraction(free_fraction, kFullRateFreeFraction, kFullPauseFreeFraction);
}

// Most of the reserve for compaction, or half of the free space.
RelocationBudget compute_relocation_budget(const ClusterSpace& space, size_t node_count) {
  const uint64_t capacity_bytes = space.get_total_bytes() / node_count;
  const uint64_t node_bytes =
      std::min(get_reserve_unit(capacity_bytes) * 3 / 2, capacity_bytes / 24);
  const uint64_t raw_bytes = std::max(node_count * node_bytes, space.available_bytes / 2);
  return {.block_count = to_data_bytes(raw_bytes) / kBlockSize,
          .chunk_block_count = static_cast<uint32_t>(std::min<uint64_t>(
              (node_bytes / kRowSize + 1) * kDataFragmentCount, kMaxChunkBlockCount))};
}

bool is_outage(double absent_fraction) { return absent_fraction >= kOutageFraction; }

bool has_working_space(uint64_t data_bytes, uint64_t capacity_bytes) {
  return data_bytes <= scale_bytes(capacity_bytes, 1 - kWorkingFreeFraction);
}

bool has_repair_space(uint64_t data_bytes, uint64_t capacity_bytes) {
  return data_bytes <= scale_bytes(capacity_bytes, 1 - kFullRateFreeFraction);
}

bool is_repair_space_low(uint64_t data_bytes, uint64_t capacity_bytes) {
  return data_bytes > scale_bytes(capacity_bytes, 1 - kLowRepairFreeFraction);
}

// The log's reserve is at most 1/64 of a disk of 256 MiB or more.
uint64_t estimate_user_capacity(uint64_t capacity_bytes) {
  return capacity_bytes - capacity_bytes / 64 -
         get_reserved_bytes(proto::SPACE_CLASS_USER, capacity_bytes);
}

uint64_t compute_live_limit(const NominalCapacity& capacity) {
  const std::vector<uint64_t>& remaining_bytes = capacity.bytes_by_failure_count;
  if (remaining_bytes.size() < 2 || capacity.mean_disk_bytes < kMinLimitedDiskBytes) {
    return kNoLiveLimit;
  }
  if (capacity.mean_disk_bytes < kMinLargeDiskBytes) {
    const double failed_fraction =
        1 - static_cast<double>(remaining_bytes[1]) / static_cast<double>(remaining_bytes[0]);
    const double spare_fraction = std::clamp(
        kOverheadFraction + kGarbagePerFailedByte * failed_fraction, kWorkingFreeFraction, 1.0);
    const bool has_three_spare_hosts = remaining_bytes.size() > kParityFragmentCount;
    return std::max(
        scale_bytes(capacity.disk_bytes, has_three_spare_hosts ? kMinSmallDiskLiveFraction
                                                               : kMinSmallClusterLiveFraction),
        scale_bytes(remaining_bytes[1], 1 - spare_fraction));
  }
  return std::max(scale_bytes(capacity.disk_bytes, kMinLiveFraction),
                  scale_bytes(remaining_bytes.back(), 1 - kWorkingFreeFraction));
}

bool is_near_live_limit(uint64_t live_bytes, uint64_t live_limit) {
  return live_bytes >= live_limit - live_limit / 100;
}

void conserve_space(ClusterSpace& space, uint64_t peak_available_bytes, Duration elapsed) {
  space.conservation_time = kConservationHalfTime + elapsed;
  space.conserved_bytes = scale_bytes(
      std::min(peak_available_bytes, scale_bytes(space.get_total_bytes(), kMaxConservedFraction)),
      1.0 * kConservationHalfTime / space.conservation_time);
}

bool has_much_garbage(const ClusterSpace& space) {
  return space.live_bytes != 0 &&
         space.live_bytes < scale_bytes(space.used_bytes, 1 - 2 * kWorkingFreeFraction);
}

// A journal absorbs overwrites, but takes space from garbage, at a cost that falls with the square
// of the spare space. The limit is well above the target, so that writes do not wait when that
// drops.
JournalBudget compute_journal_budget(const ClusterSpace& space, uint64_t configured_block_count) {
  const auto configured_count = static_cast<double>(configured_block_count);
  if (space.get_total_bytes() == 0) {
    return {configured_count, configured_count};
  }
  const double total_count =
      static_cast<double>(to_data_bytes(space.get_total_bytes())) / kBlockSize;
  const double live_fraction =
      static_cast<double>(space.live_bytes) / static_cast<double>(space.get_total_bytes());
  const double spare_fraction = space.live_bytes == 0 ? 0 : std::max(1 - live_fraction, 0.0);
  const double fraction =
      std::max({space.get_free_fraction() / 2, kMinJournalFraction,
                std::min(spare_fraction * spare_fraction * 3 / 4, kMaxJournalFraction)});
  return {std::min(1 + total_count * fraction, configured_count),
          std::min(1 + total_count * fraction * 7 / 4, configured_count)};
}

bool hides_much_garbage(const ClusterSpace& space, uint64_t extent_block_count) {
  return space.get_total_bytes() > 0 &&
         to_raw_bytes(extent_block_count * kBlockSize) >
             space.available_bytes / std::max(space.gateway_count, 1U);
}

// Gateways do not know each other's padding, and see the space late.
bool is_padding_due(const ClusterSpace& space, uint64_t padding_block_count) {
  return space.gateway_count > 1 && space.get_total_bytes() > 0 &&
         to_raw_bytes(padding_block_count * kBlockSize) * 2 * space.gateway_count >
             space.available_bytes;
}

// Each gateway may count on half of the space between the limits of client data and repair.
bool has_space_for_padding(const ClusterSpace& space, size_t node_count,
                           uint64_t padding_block_count) {
  if (space.get_total_bytes() == 0) {
    return true;
  }
  const uint64_t capacity_bytes = space.get_total_bytes() / node_count;
  const uint64_t node_bytes = get_reserved_bytes(proto::SPACE_CLASS_USER, capacity_bytes) -
                              get_reserved_bytes(proto::SPACE_CLASS_REPAIR, capacity_bytes);
  return to_raw_bytes(padding_block_count * kBlockSize) <=
         space.available_bytes + node_count * node_bytes / 2;
}

Duration compute_write_delay(const ClusterSpace& space, uint64_t block_count,
                             bool conserves_space) {
  using Seconds = std::chrono::duration<double>;
  const double free_fraction = std::max(space.get_free_fraction(), kMinThrottleFreeFraction);
  Seconds block_delay = kDelayPerBlock * std::max(kLowFreeWatermark / free_fraction - 1, 0.0);
  if (conserves_space && space.available_bytes < space.conserved_bytes) {
    const auto conserved_bytes = static_cast<double>(space.conserved_bytes);
    const double scarcity = conserved_bytes / static_cast<double>(space.available_bytes + 1);
    const double block_fraction = static_cast<double>(to_raw_bytes(kBlockSize)) / conserved_bytes;
    block_delay = std::max<Seconds>(
        block_delay, space.conservation_time * block_fraction * (scarcity * scarcity - 1));
  }
  return std::chrono::duration_cast<Duration>(
      std::min<Seconds>(block_delay * block_count, kMaxWriteDelay));
}

// The second term is the mean time for which a node's space waits for its turn in the view.
Duration compute_share_duration(uint32_t gateway_count, size_t storage_node_count) {
  if (gateway_count <= kMaxUnlimitedGatewayCount) {
    return Duration::zero();
  }
  return kMinShareDuration + Duration(1s) * storage_node_count / (2 * kSpaceUpdatesPerSecond);
}

std::optional<double> compute_share_rate(const ClusterSpace& space) {
  if (space.share_duration == Duration::zero() || space.get_total_bytes() == 0) {
    return std::nullopt;
  }
  const double available_bytes = std::max(space.get_free_fraction(), kMinThrottleFreeFraction) *
                                 static_cast<double>(space.get_total_bytes());
  const std::chrono::duration<double> duration = space.share_duration;
  return available_bytes / static_cast<double>(to_raw_bytes(kBlockSize)) / duration.count() *
         std::max(1.0 / (space.gateway_count - kMaxUnlimitedGatewayCount),
                  space.write_fraction / 2);
}

// With little free space, a small surplus already fills a node. The lower bound is above the
// resolution of the cluster view. Cleaning evens out such a surplus by itself, and moves would take
// the space that it frees.
uint64_t compute_imbalance_limit(uint64_t capacity_bytes, double free_fraction, bool is_cleaning) {
  return scale_bytes(capacity_bytes, std::clamp(is_cleaning ? 1 : free_fraction / 2, 0.01, 0.05));
}

bool is_low(const ClusterSpace& space, uint64_t dead_bytes) {
  return space.available_bytes + dead_bytes <
         scale_bytes(space.get_total_bytes(), kLowFreeFraction);
}

}  // namespace caldera
