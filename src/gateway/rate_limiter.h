#pragma once

#include <cstdint>

#include "protocol/volume.pb.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

// Enforces the IOPS and bandwidth limits of one volume, with a token bucket for each.
class RateLimiter {
 public:
  // A change fills both buckets, and admits the waiting requests again in their order.
  void set_limits(const proto::VolumeLimits& limits);
  bool is_limited() const { return limits_.iops != 0 || limits_.bytes_per_second != 0; }

  // Counts a request with `payload_size` bytes that arrives at `now`, and returns how long it must
  // wait. A request waits only for the debt of earlier ones, so it may be larger than the burst.
  // For a continuation of an earlier request, only the bytes count.
  Duration admit_request(uint32_t payload_size, Instant now, bool is_continuation = false);

  // Waits for the `delay` that admit_request() has just returned, or for that of newer limits.
  Task<> wait_for_admission(uint32_t payload_size, Duration delay, bool is_continuation = false);

 private:
  struct Limits {
    uint64_t iops = 0;
    uint64_t bytes_per_second = 0;
    Duration burst{};

    bool operator==(const Limits&) const = default;
  };

  class TokenBucket {
   public:
    // A `rate` of 0 is unlimited.
    Duration take_tokens(uint64_t token_count, uint64_t rate, Duration burst, Instant now);

   private:
    Instant full_time_;  // When the bucket is full again if no more tokens are taken.
  };

  Limits limits_;
  TokenBucket requests_;
  TokenBucket bytes_;
  uint64_t change_count_ = 0;
  WaitQueue limits_changed_;
};

}  // namespace caldera
