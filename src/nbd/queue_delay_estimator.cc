#include "nbd/queue_delay_estimator.h"

#include <algorithm>
#include <utility>

namespace caldera::nbd {
namespace {

// A mean latency below this, or below this multiple of the base latency, slows no transfer.
constexpr Duration kMinTargetLatency = 10ms;
constexpr double kTargetLatencyRatio = 1.25;
constexpr int kExtensionFactor = 2;  // For the latency above that target.
// The mean expires this long after the last write, which may have waited for an outage.
constexpr Duration kMeanLifetime = 2s;

// A probe has rounds of this many writes, or fewer if they are rare, until the latency stops
// falling.
constexpr int64_t kRoundSampleCount = 8;
constexpr Duration kMaxRoundDuration = 1s;
// The time between two probes, and as a multiple of the duration of the last one.
constexpr Duration kMinProbeInterval = 2s;
constexpr int kProbeIntervalFactor = 8;

}  // namespace

void QueueDelayEstimator::record_write(Instant start_time, Instant now) {
  const Duration latency = now - start_time;
  if (start_time >= std::exchange(mean_expiry_time_, now + kMeanLifetime)) {
    mean_latency_ = Duration::zero();
  }
  mean_latency_ += (latency - mean_latency_) / 8;
  if (now >= probe_end_time_) {
    if (now >= next_probe_time_ && mean_latency_ > kMinTargetLatency) {
      probe_start_time_ = now;
      base_latency_ = Duration::zero();
      start_round(now);
    }
    return;
  }
  if (start_time < round_start_time_) {
    return;
  }
  sample_sum_ += latency;
  if (++sample_count_ < kRoundSampleCount && now < round_start_time_ + kMaxRoundDuration / 4) {
    return;
  }
  const Duration previous_latency = std::exchange(base_latency_, sample_sum_ / sample_count_);
  if (previous_latency == Duration::zero() ||
      kTargetLatencyRatio * base_latency_ < previous_latency) {
    start_round(now);  // The queues may still be draining.
  } else {
    probe_end_time_ = now;
    next_probe_time_ =
        now + std::max(kMinProbeInterval, kProbeIntervalFactor * (now - probe_start_time_));
  }
}

void QueueDelayEstimator::start_round(Instant now) {
  round_start_time_ = now;
  probe_end_time_ = now + kMaxRoundDuration;
  next_probe_time_ = probe_end_time_ + kMinProbeInterval;
  sample_sum_ = Duration::zero();
  sample_count_ = 0;
}

Duration QueueDelayEstimator::get_timeout_extension(Instant now) const {
  if (now < probe_end_time_) {
    return kMaxRoundDuration;
  }
  if (now >= mean_expiry_time_) {
    return Duration::zero();
  }
  const Duration target = std::max(
      kMinTargetLatency, std::chrono::duration_cast<Duration>(kTargetLatencyRatio * base_latency_));
  return std::clamp(kExtensionFactor * (mean_latency_ - target), Duration::zero(),
                    kMaxRoundDuration);
}

}  // namespace caldera::nbd
