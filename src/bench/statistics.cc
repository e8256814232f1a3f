#include "bench/statistics.h"

#include <algorithm>

namespace caldera::bench {

void Latencies::merge(const Latencies& other) {
  reads.merge(other.reads);
  writes.merge(other.writes);
}

void PhaseStatistics::merge(const PhaseStatistics& other) {
  target_rate = other.target_rate;
  elapsed = std::max(elapsed, other.elapsed);
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (size_t index = 0; index < other.timeline.size(); ++index) {
    timeline[index].merge(other.timeline[index]);
  }
  small_writes.merge(other.small_writes);
  read_bytes += other.read_bytes;
  written_bytes += other.written_bytes;
  flush_count += other.flush_count;
  unverified_read_count += other.unverified_read_count;
}

Latencies PhaseStatistics::get_total() const {
  Latencies total;
  for (const Latencies& interval : timeline) {
    total.merge(interval);
  }
  return total;
}

}  // namespace caldera::bench
