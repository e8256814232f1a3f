#pragma once

#include <cstdint>

#include "protocol/volume.pb.h"
#include "runtime/clock.h"

namespace caldera {

// Enforces the IOPS and bandwidth limits of one volume, with a token bucket for each.
class RateLimiter {
 public:
  // Counts a request with `payload_size` bytes that arrives at `now`, and returns how long it must
  // wait. A request waits only for the debt of earlier ones, so it may be larger than the burst.
  Duration admit_request(const proto::VolumeLimits& limits, uint32_t payload_size, Instant now);

 private:
  class TokenBucket {
   public:
    // A `rate` of 0 is unlimited. A change of `rate` fills the bucket.
    Duration take_tokens(uint64_t token_count, uint64_t rate, Duration burst, Instant now);

   private:
    uint64_t rate_ = 0;
    Instant full_time_;  // When the bucket is full again if no more tokens are taken.
  };

  TokenBucket requests_;
  TokenBucket bytes_;
};

}  // namespace caldera
