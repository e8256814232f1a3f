#pragma once

#include <cstdint>
#include <functional>

#include "runtime/clock.h"

namespace caldera {

// Makes the thread read its client sockets, until `end_time`, only at that time less the multiples
// of `period`.
using InputDeferral = std::function<void(Instant end_time, Duration period)>;

// Spaces the journal's batches, because each has a fixed cost of about 30 wakeups across the
// cluster. A write waits only if other volumes are writing too, and then for a bounded multiple of
// its own service time. See journal/batch-pacing.md.
class BatchPacer {
 public:
  static constexpr Duration kMaxInterval = 4ms;

  struct Batch {
    Instant start_time;
    size_t volume_count = 0;
    uint32_t block_count = 0;
    size_t active_volume_count = 0;  // Of this and the recent batches.
  };

  void set_input_deferral(InputDeferral defer_input) { defer_input_ = std::move(defer_input); }

  // `latency` is the duration of an append and a commit.
  void record_latency(Duration latency);
  void record_batch(const Batch& batch);

  // A batch that is not full starts no earlier.
  Instant get_next_batch_time() const { return next_batch_time_; }

 private:
  InputDeferral defer_input_;
  Duration mean_latency_ = 1ms;
  Instant next_batch_time_;
};

}  // namespace caldera
