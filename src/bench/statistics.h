#pragma once

#include <optional>
#include <vector>

#include "base/histogram.h"
#include "base/result.h"
#include "runtime/clock.h"

namespace caldera::bench {

inline constexpr Duration kTimelineInterval = 250ms;
inline constexpr uint32_t kMaxSmallWriteSize = 64 * 1024;

// Successful requests. Latencies are in nanoseconds, from the intended send time.
struct Latencies {
  void merge(const Latencies& other);

  Histogram reads;
  Histogram writes;  // Including discards.
};

// The measurements of one phase. A request counts if its intended send time is in the phase.
struct PhaseStatistics {
  void merge(const PhaseStatistics& other);
  Latencies get_total() const;

  std::optional<double> target_rate;
  Duration elapsed{};  // Until the last reply.
  std::vector<Latencies> timeline;
  Histogram small_writes;  // Those of at most kMaxSmallWriteSize. They are in `timeline` too.
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t flush_count = 0;
  uint64_t unverified_read_count = 0;  // Reads of data from before the run.
};

}  // namespace caldera::bench
