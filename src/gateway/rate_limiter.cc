#include "gateway/rate_limiter.h"

#include <algorithm>

namespace caldera {

void RateLimiter::set_limits(const proto::VolumeLimits& limits) {
  const Limits new_limits{limits.iops(), limits.bytes_per_second(),
                          std::chrono::seconds(limits.burst_seconds())};
  if (std::exchange(limits_, new_limits) != new_limits) {
    requests_ = bytes_ = {};
    ++change_count_;
    limits_changed_.notify_all();
  }
}

Duration RateLimiter::admit_request(uint32_t payload_size, Instant now, bool is_continuation) {
  return std::max(
      is_continuation ? Duration() : requests_.take_tokens(1, limits_.iops, limits_.burst, now),
      bytes_.take_tokens(payload_size, limits_.bytes_per_second, limits_.burst, now));
}

Task<> RateLimiter::wait_for_admission(uint32_t payload_size, Duration delay,
                                       bool is_continuation) {
  while (delay > Duration::zero()) {
    const uint64_t change_count = change_count_;
    co_await limits_changed_.wait_for(delay);
    delay = change_count == change_count_
                ? Duration()
                : admit_request(payload_size, get_time(), is_continuation);
  }
}

Duration RateLimiter::TokenBucket::take_tokens(uint64_t token_count, uint64_t rate, Duration burst,
                                               Instant now) {
  if (rate == 0) {
    return {};
  }
  full_time_ = std::max(full_time_, now);
  const Duration delay = std::max<Duration>(full_time_ - now - burst, {});
  full_time_ += Duration(Duration(1s).count() * token_count / rate);
  return delay;
}

}  // namespace caldera
