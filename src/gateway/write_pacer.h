#pragma once

#include <cstdint>

#include "runtime/clock.h"

namespace caldera {

// Limits all volumes to the same rate, which falls as the write buffer fills. A volume below that
// rate is never delayed, so the busiest volumes slow down first, until destaging keeps up.
class WritePacer {
 public:
  // A volume may write this many blocks at once after a pause.
  static constexpr double kBurstBlockCount = 256;

  // The state of one volume.
  class Account {
    friend class WritePacer;
    double used_block_count_ = 0;  // Comparable with WritePacer::granted_block_count_.
  };

  // Applies `severity` from `now` on. At 0 or below there is no limit, and at 1 the rate is lowest.
  void set_severity(double severity, Instant now);

  // Returns how long the volume must wait before its next write, if the severity stays the same.
  Duration get_delay(const Account& account) const;

  // Whether the volume has recently written faster than the rate.
  bool is_busy(const Account& account) const;

  void record_write(Account& account, uint64_t block_count) const;

 private:
  double seconds_per_block_ = 0;
  double granted_block_count_ = kBurstBlockCount;  // To each volume, in total.
  Instant update_time_;
};

}  // namespace caldera
