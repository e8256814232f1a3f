#include "gateway/rate_limiter.h"

#include <algorithm>

namespace caldera {

Duration RateLimiter::admit_request(const proto::VolumeLimits& limits, uint32_t payload_size,
                                    Instant now) {
  const Duration burst = std::chrono::seconds(limits.burst_seconds());
  return std::max(requests_.take_tokens(1, limits.iops(), burst, now),
                  bytes_.take_tokens(payload_size, limits.bytes_per_second(), burst, now));
}

Duration RateLimiter::TokenBucket::take_tokens(uint64_t token_count, uint64_t rate, Duration burst,
                                               Instant now) {
  full_time_ = std::exchange(rate_, rate) == rate ? std::max(full_time_, now) : now;
  if (rate == 0) {
    return {};
  }
  const Duration delay = std::max<Duration>(full_time_ - now - burst, {});
  full_time_ += Duration(Duration(1s).count() * token_count / rate);
  return delay;
}

}  // namespace caldera
