#pragma once

#include <cstdint>

#include "runtime/clock.h"

namespace caldera::nbd {

// Tells from the latency of small writes how much large transfers delay them in the queues of disks
// and links. Slow disks raise that latency too, so a periodic probe measures it while the transfers
// keep strictly to their window. See journal/nbd-isolation.md.
class QueueDelayEstimator {
 public:
  void record_write(Instant start_time, Instant now);

  // Returns how much longer than its timeout an unfinished transfer stays in the window.
  Duration get_timeout_extension(Instant now) const;

 private:
  void start_round(Instant now);

  Duration mean_latency_{};
  Instant mean_expiry_time_ = Instant::min();
  Duration base_latency_{};  // The mean of the last round's samples.
  Instant next_probe_time_ = Instant::min();
  Instant probe_start_time_;
  Instant probe_end_time_ = Instant::min();
  Instant round_start_time_;  // The writes that start later are the round's samples.
  Duration sample_sum_{};
  int64_t sample_count_ = 0;
};

}  // namespace caldera::nbd
