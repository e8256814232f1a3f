#pragma once

#include <cstdint>

#include "base/scope_exit.h"
#include "gateway/options.h"
#include "runtime/gate.h"

namespace caldera {

// Enlarges batches under heavy load, where wakeups and messages cost more CPU than the data does.
//
// While few requests are in progress, it does nothing. Otherwise the thread polls its sockets once
// a tick, and requests to storage nodes wait at a Gate until the end of a batch interval. A tick
// without a new request releases them early, because the clients are then waiting for replies.
// Intervals are aligned to the clock, so all threads of a machine reach the nodes together. See
// journal/pacing.md.
class Pacer {
 public:
  Pacer(Gate& gate, PacingOptions options) : options_(options), gate_(gate) {}

  // Counts a client's request as in progress for the lifetime of the result.
  auto track_request() {
    begin_request();
    return ScopeExit([this] { --request_count_; });
  }

 private:
  void begin_request();
  void handle_tick();

  PacingOptions options_;
  Gate& gate_;
  uint32_t request_count_ = 0;
  uint32_t tick_arrival_count_ = 0;
  uint32_t idle_tick_count_ = 0;
  double mean_request_count_ = 0;
  Instant release_time_;
  Callback tick_{[this] { handle_tick(); }};
};

}  // namespace caldera
