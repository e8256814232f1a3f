// Every threshold of free space, for all roles, as functions without state. docs/space.md describes
// their effect, and journal/space-policy.md explains the values.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/geometry.h"
#include "protocol/storage.pb.h"
#include "runtime/clock.h"

namespace caldera {

constexpr uint64_t to_raw_bytes(uint64_t data_bytes) {
  return data_bytes / kDataFragmentCount * kFragmentCount;
}

constexpr uint64_t to_data_bytes(uint64_t raw_bytes) {
  return raw_bytes / kFragmentCount * kDataFragmentCount;
}

// The raw bytes of the nodes that are active and up, without their reserves.
struct ClusterSpace {
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;  // What well-spread stripes can fill. See HostSpaces.
  // While the present nodes cannot hold all data, overwrites are paced below this many available
  // bytes. Otherwise 0.
  uint64_t conserved_bytes = 0;
  Duration conservation_time{};  // For how long they should last.
  uint64_t live_bytes = 0;  // The used bytes that are no known garbage, or 0 if that is unknown.
  // Whether the live data may have reached compute_live_limit(), so that only overwrites proceed.
  bool is_at_live_limit = false;
  uint32_t gateway_count = 0;  // That may write to this space.
  Duration share_duration{};   // See compute_share_duration().
  double write_fraction = 0;   // See ClusterClient::get_write_fraction().

  // 0 while no space is known.
  uint64_t get_total_bytes() const { return used_bytes + available_bytes; }
  uint64_t get_writable_bytes() const { return to_data_bytes(available_bytes); }

  // In [0, 1], and 1 while no space is known.
  double get_free_fraction() const {
    return used_bytes == 0 ? 1 : static_cast<double>(available_bytes) / get_total_bytes();
  }
};

// `live_bytes` include the garbage that `uncounted_bytes` of recent writes have caused. Returns
// what remains if all of those were overwrites. It is 0 only for `live_bytes` of 0, which are
// unknown.
uint64_t compute_min_live_bytes(uint64_t live_bytes, uint64_t uncounted_bytes);

// --- Reserves, which each storage node enforces ---

// Returns the free bytes that a write of `space_class` must leave on a disk. They fall from each
// class to the next, so destaging and compaction have space that nothing else can take.
uint64_t get_reserved_bytes(proto::SpaceClass space_class, uint64_t capacity_bytes);

// Whether a node has reported space for `space_class`, which is at most SPACE_CLASS_USER.
bool has_space_for(proto::SpaceClass space_class, const proto::NodeSpace& space);

// --- Reclamation ---

// Above the high watermark of free space, reclamation takes only cheap victims. Below the low one,
// writes slow down until their rate equals its own.
inline constexpr double kHighFreeWatermark = 0.15;
inline constexpr double kLowFreeWatermark = 0.0075;

inline bool is_above_high_watermark(const ClusterSpace& space) {
  return space.get_free_fraction() >= kHighFreeWatermark;
}

inline bool is_critical(const ClusterSpace& space) {
  return space.get_free_fraction() < kLowFreeWatermark ||
         space.available_bytes < space.conserved_bytes;
}

// Returns the fraction of the space that cleaning keeps free in addition, if journals hold
// `journal_fraction`. Their garbage in the nodes' logs, and their changes in size, grow with that.
double compute_journal_reserve(double journal_fraction);

// Returns the fraction of the space that cleaning keeps free in addition, so that writes can exceed
// `write_rate` for `duration`. The rate is in fractions of the space each second. A reserve makes
// victims fuller, so it is small unless `live_fraction` is. A `live_fraction` of 0 is unknown.
double compute_write_reserve(double write_rate, Duration duration, double live_fraction);

// Returns the score that a victim needs, in the unit of compute_victim_score(). It reaches 0 above
// the low watermark, so that reclamation runs at its full rate before writes slow down.
double compute_min_victim_score(double free_fraction);

// Returns the dead blocks for each live block that a victim needs, whatever its score. Below that,
// another range or shard has far better victims. A `live_fraction` of 0 is unknown.
double compute_min_victim_gain(double free_fraction, double live_fraction);

// Returns the overwritten blocks for each map entry that justify a count of a range's live blocks.
double compute_min_scan_yield(double free_fraction);

// Scales the pauses of destaging and compaction on a disk. In [0, 1].
double compute_pause_weight(double free_fraction);

struct RelocationBudget {
  uint64_t block_count = 0;  // What running compactions may write before they free their victims.
  uint32_t chunk_block_count = kMaxChunkBlockCount;  // Their largest output.
};

RelocationBudget compute_relocation_budget(const ClusterSpace& space, size_t node_count);

// --- Outages ---

// Whether so much of the capacity is absent that the other nodes may lack the space for its
// fragments. Each rewrite of a degraded stripe then takes more space than it frees.
bool is_outage(double absent_fraction);

// Whether `data_bytes` leave enough of `capacity_bytes` to sustain overwrites. Both are raw.
bool has_working_space(uint64_t data_bytes, uint64_t capacity_bytes);

// Whether `data_bytes` fit into `capacity_bytes` with the free space that cleaning needs. Otherwise
// the fragments of absent nodes are not rebuilt, and overwrites are paced. Both are raw.
bool has_repair_space(uint64_t data_bytes, uint64_t capacity_bytes);

// Whether operators should add space before has_repair_space() turns false.
bool is_repair_space_low(uint64_t data_bytes, uint64_t capacity_bytes);

// Returns the bytes of a disk that client data can occupy.
uint64_t estimate_user_capacity(uint64_t capacity_bytes);

// The raw capacity of the active nodes, whether they are up or down.
struct NominalCapacity {
  uint64_t disk_bytes = 0;  // With the reserves.
  uint64_t mean_disk_bytes = 0;
  // What client data can occupy without the 0, 1, ... largest hosts. It ends at 3 such hosts, or at
  // 11 remaining ones.
  std::vector<uint64_t> bytes_by_failure_count;
};

inline constexpr uint64_t kNoLiveLimit = UINT64_MAX;

// Returns the raw live bytes beyond which no write may add data. The rest is the reserve for the
// repair of failed hosts. Garbage may occupy it, so it does not make cleaning more expensive.
uint64_t compute_live_limit(const NominalCapacity& capacity);

// Whether uncounted garbage among the raw `live_bytes` may soon delay writes at `live_limit`.
bool is_near_live_limit(uint64_t live_bytes, uint64_t live_limit);

inline constexpr double kMaxConservedFraction = 0.08;

// Sets the conserved bytes of `space`, after an outage without repair space has lasted for
// `elapsed`. They fall in inverse proportion to that. So a load that consumes space gets ever
// slower instead of stopping, and a load that does not is paced only at first.
void conserve_space(ClusterSpace& space, uint64_t peak_available_bytes, Duration elapsed);

// --- Client writes ---

// Whether so much of the used space is not live that reclamation should soon admit writes.
bool has_much_garbage(const ClusterSpace& space);

struct JournalBudget {
  double target_block_count = 0;  // Destaging keeps the journal below this.
  double max_block_count = 0;     // Writes wait at this.
};

// For one gateway.
JournalBudget compute_journal_budget(const ClusterSpace& space, uint64_t configured_block_count);

// Whether the garbage of one gateway's `extent_block_count` undestaged large writes and discards
// may exceed its share of the available space. Cleaning cannot see that garbage.
bool hides_much_garbage(const ClusterSpace& space, uint64_t extent_block_count);

// Whether destages that grow their tails by `padding_block_count` should start, so that all
// gateways finish theirs before the space ends.
bool is_padding_due(const ClusterSpace& space, uint64_t padding_block_count);

// Whether destages that grow their tails by `padding_block_count` leave the reserve for repair.
bool has_space_for_padding(const ClusterSpace& space, size_t node_count,
                           uint64_t padding_block_count);

// Returns how long a gateway thread admits no other write after one of `block_count` blocks.
// `conserves_space` also applies ClusterSpace::conserved_bytes.
Duration compute_write_delay(const ClusterSpace& space, uint64_t block_count, bool conserves_space);

// Returns how long the available bytes must last, because gateways see each other's writes late.
// It is 0 for a few gateways, for which compute_write_delay() suffices.
Duration compute_share_duration(uint32_t gateway_count, size_t storage_node_count);

// Returns the blocks that one gateway may send in a second, if they are limited: an equal share, or
// half of its `write_fraction` if that is more.
std::optional<double> compute_share_rate(const ClusterSpace& space);

// --- Rebalancing and reporting ---

// Returns by how much a node's used bytes may differ from its share before fragments move without
// a command. `free_fraction` is what the nodes would have if they were balanced.
uint64_t compute_imbalance_limit(uint64_t capacity_bytes, double free_fraction, bool is_cleaning);

// Whether operators should add space. Compaction can free the raw `dead_bytes`.
bool is_low(const ClusterSpace& space, uint64_t dead_bytes);

}  // namespace caldera
