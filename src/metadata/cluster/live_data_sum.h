#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "protocol/volume.pb.h"

namespace caldera {

// Sums the live bytes of all shards, also while some do not answer. Such a shard counts with its
// last answer. Those without one count with all used bytes that no other shard accounts for, but
// at most with what an earlier sum leaves for them. No size includes parity.
class LiveDataSum {
 public:
  // `inherited_bytes` is the sum of the previous leader, or 0 if there is no current one.
  explicit LiveDataSum(uint64_t inherited_bytes = 0) : inherited_bytes_(inherited_bytes) {}

  // `results` are in the order of the shards. Returns nullopt if all of them are errors.
  std::optional<uint64_t> record_round(std::span<const Result<proto::ShardStatistics>> results,
                                       uint64_t used_bytes);

  // The sum of ShardStatistics::uncounted_bytes in the last answers.
  uint64_t sum_uncounted_bytes() const;

 private:
  struct ShardSize {
    uint64_t stored_bytes = 0;
    uint64_t live_bytes = 0;
    uint64_t uncounted_bytes = 0;
  };

  uint64_t inherited_bytes_;
  std::vector<std::optional<ShardSize>> sizes_;
  uint64_t max_unknown_bytes_ = UINT64_MAX;  // Of the shards without a size.
};

}  // namespace caldera
