// Every threshold of free space, for all roles, as functions without state. docs/space.md describes
// their effect, and journal/space-policy.md explains the values.
#pragma once

#include <algorithm>
#include <cstdint>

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
  uint64_t available_bytes = 0;  // What the stripes of client writes can fill.

  // 0 while no space is known.
  uint64_t get_total_bytes() const { return used_bytes + available_bytes; }
  uint64_t get_writable_bytes() const { return to_data_bytes(available_bytes); }

  // In [0, 1], and 1 while no space is known.
  double get_free_fraction() const {
    return used_bytes == 0 ? 1 : static_cast<double>(available_bytes) / get_total_bytes();
  }
};

// --- Reserves, which each storage node enforces ---

// Returns the free bytes that a write of `space_class` must leave on a disk. They fall from each
// class to the next, so destaging and compaction have space that nothing else can take.
uint64_t get_reserved_bytes(proto::SpaceClass space_class, uint64_t capacity_bytes);

// Whether a node has reported space for `space_class`, which is at most SPACE_CLASS_USER.
bool has_space_for(proto::SpaceClass space_class, const proto::NodeSpace& space);

// --- Reclamation ---

// Above the high watermark of free space, reclamation takes only cheap victims. Below the low one,
// it takes any, and writes slow down until their rate equals its own.
inline constexpr double kHighFreeWatermark = 0.15;
inline constexpr double kLowFreeWatermark = 0.02;

inline bool is_above_high_watermark(const ClusterSpace& space) {
  return space.get_free_fraction() >= kHighFreeWatermark;
}

inline bool is_critical(const ClusterSpace& space) {
  return space.get_free_fraction() < kLowFreeWatermark;
}

// Rises from 0 at the low watermark to 1 at the high watermark.
double compute_victim_selectivity(const ClusterSpace& space);

// Scales the pauses of destaging and compaction on a disk. In [0, 1].
double compute_pause_weight(double free_fraction);

// Returns the raw bytes that running compactions may write before they free their victims.
uint64_t compute_relocation_budget(const ClusterSpace& space, size_t node_count);

// --- Outages ---

// Whether so many nodes are absent that the others may lack the space for their fragments. Each
// rewrite of a degraded stripe then takes more space than it frees.
bool is_outage(double absent_fraction);

// Whether `data_bytes` leave enough of `capacity_bytes` to sustain overwrites. Both are raw.
bool has_working_space(uint64_t data_bytes, uint64_t capacity_bytes);

// --- Client writes ---

struct JournalBudget {
  double target_block_count = 0;  // Destaging keeps the journal below this.
  double max_block_count = 0;     // Writes wait at this.
};

// For one gateway thread.
JournalBudget compute_journal_budget(const ClusterSpace& space, uint64_t configured_block_count);

// Returns how long a gateway thread admits no other write after one of `block_count` blocks.
// `conserves_space` spreads the remaining space over minutes, for when reclamation cannot renew it.
Duration compute_write_delay(const ClusterSpace& space, uint64_t block_count, bool conserves_space);

// --- Rebalancing and reporting ---

// Returns by how much a node's used bytes may differ from its share before fragments move without
// a command. `free_fraction` is what the nodes would have if they were balanced.
uint64_t compute_imbalance_limit(uint64_t capacity_bytes, double free_fraction);

// Whether operators should add space. Compaction can free the raw `dead_bytes`.
bool is_low(const ClusterSpace& space, uint64_t dead_bytes);

}  // namespace caldera
