// When a late request is worth repeating on other nodes.
#pragma once

#include <algorithm>

#include "runtime/clock.h"

namespace caldera {

inline constexpr Duration kMinProbeDelay = 10ms;

// Returns how long a failed or late node is avoided before it is probed.
constexpr Duration compute_probe_delay(Duration previous_delay, bool is_flapping) {
  constexpr int kFactor = 8;
  constexpr Duration kMaxProbeDelay = 5s;
  return is_flapping ? std::min(previous_delay * kFactor, kMaxProbeDelay) : kMinProbeDelay;
}

// A token bucket that keeps hedges to a fraction of the requests, so overload is not amplified.
class HedgeBudget {
 public:
  HedgeBudget(double hedges_per_request, double burst_size)
      : hedges_per_request_(hedges_per_request), burst_size_(burst_size), tokens_(burst_size) {}

  // A request of a higher `cost` earns and needs as many times the tokens.
  void record_request(double cost = 1) {
    tokens_ = std::min(tokens_ + cost * hedges_per_request_, burst_size_);
  }

  bool has_token() const { return tokens_ >= 1; }

  bool try_acquire(double cost = 1) {
    if (tokens_ < cost) {
      return false;
    }
    tokens_ -= cost;
    return true;
  }

 private:
  double hedges_per_request_;
  double burst_size_;
  double tokens_;
};

// Derives a hedge delay from the smoothed mean and deviation of latencies, as TCP does (RFC 6298).
class LatencyEstimator {
 public:
  explicit LatencyEstimator(Duration min_delay) : min_delay_(min_delay) {}

  void record_latency(Duration latency) {
    // The bound keeps one outlier, such as a pause of this process, from disabling hedges.
    const Duration error = std::clamp(latency, Duration(), 2 * get_hedge_delay()) - mean_;
    mean_ += error / 16;
    deviation_ += (std::chrono::abs(error) - deviation_) / 16;
  }

  Duration get_hedge_delay() const { return std::max(min_delay_, 2 * mean_ + 4 * deviation_); }
  bool is_congested() const { return get_hedge_delay() > min_delay_; }

 private:
  Duration min_delay_;
  Duration mean_{};
  Duration deviation_{};
};

}  // namespace caldera
