#include "gateway/batch_pacer.h"

#include <algorithm>

#include "base/assert.h"

namespace caldera {
namespace {

// Few volumes with fixed queue depths send nothing until they are answered, so their interval stays
// below the duration of a write.
constexpr Duration kIntervalPerVolume = 150us;

// The interval keeps the mean latency, which includes half of it, within this. It need not fall
// below the second value for that, because shorter ones cost much CPU time and gain little.
constexpr Duration kTargetLatency = 4500us;
constexpr Duration kMinLatencyLimitedInterval = 2500us;
// Nor does it fall below the duration of a write divided by this. Further batches in flight would
// only wait for each other, in the disks' queues and in the volume thread.
constexpr int kMaxOverlappingBatchCount = 2;

// After a batch of this many volumes and blocks, requests arrive so often that a wakeup for each
// would cost more than serving it.
constexpr size_t kMinDeferralVolumeCount = 16;
constexpr uint32_t kMinDeferralBlockCount = 32;
// The longest time that a read then waits in its socket.
constexpr Duration kMaxInputPeriod = 1600us;

}  // namespace

// The bound keeps one stalled batch from slowing the following ones.
void BatchPacer::record_latency(Duration latency) {
  const Duration sample = std::min(latency, kMaxOverlappingBatchCount * kMaxInterval);
  mean_latency_ += (sample - mean_latency_) / 16;
}

void BatchPacer::record_batch(const Batch& batch) {
  const auto other_volume_count = static_cast<int64_t>(batch.active_volume_count) - 1;
  const Duration interval =
      std::min({kIntervalPerVolume * other_volume_count, mean_latency_ * 3 / 2,
                std::max({2 * (kTargetLatency - mean_latency_), kMinLatencyLimitedInterval,
                          mean_latency_ / kMaxOverlappingBatchCount})});
  CALDERA_ASSERT(interval <= kMaxInterval);
  next_batch_time_ = batch.start_time + interval;
  if (defer_input_ && batch.volume_count >= kMinDeferralVolumeCount &&
      batch.block_count >= kMinDeferralBlockCount) {
    const int64_t poll_count = interval / kMaxInputPeriod + 1;
    defer_input_(next_batch_time_, interval / poll_count + 1ns);
  }
}

}  // namespace caldera
