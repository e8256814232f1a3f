#pragma once

#include <cstdint>
#include <span>

#include "protocol/storage.pb.h"

namespace caldera {

// Compares the used space of nodes with what they would hold if all were equally full.
class SpaceBalance {
 public:
  explicit SpaceBalance(std::span<const proto::NodeSpace* const> spaces);

  // Negative for a node that is emptier than the average.
  int64_t get_surplus_bytes(const proto::NodeSpace& space) const;

  // The surplus, of either sign, that counts as balanced: 2% of the capacity, and up to 5% of a
  // disk on which one fragment is more than that.
  static int64_t get_tolerance_bytes(const proto::NodeSpace& space);

  // The bytes that must move until every node is within its tolerance.
  uint64_t get_imbalance_bytes() const { return imbalance_bytes_; }

 private:
  double used_fraction_ = 0;
  uint64_t imbalance_bytes_ = 0;
};

// Returns the available bytes that writes can fill before they concentrate on a few nodes: with its
// copysets, a node takes at most about 3 times its share of the fragments.
uint64_t compute_evenly_available_bytes(std::span<const proto::NodeSpace* const> spaces);

}  // namespace caldera
