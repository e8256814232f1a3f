#include "metadata/cluster/live_data_sum.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace caldera {

std::optional<uint64_t> LiveDataSum::record_round(
    std::span<const Result<proto::ShardStatistics>> results, uint64_t used_bytes) {
  if (std::ranges::none_of(results, [](const auto& result) { return result.has_value(); })) {
    return std::nullopt;
  }
  sizes_.resize(results.size());
  ShardSize known;
  for (size_t index = 0; index < results.size(); ++index) {
    std::optional<ShardSize>& size = sizes_[index];
    if (const Result<proto::ShardStatistics>& result = results[index]) {
      size = ShardSize{result->stored_bytes(), result->stored_bytes() - result->dead_bytes(),
                       result->uncounted_bytes()};
    }
    known.stored_bytes += size ? size->stored_bytes : 0;
    known.live_bytes += size ? size->live_bytes : 0;
  }
  if (const uint64_t inherited_bytes = std::exchange(inherited_bytes_, 0); inherited_bytes != 0) {
    max_unknown_bytes_ = subtract_saturating(inherited_bytes, known.live_bytes);
  }
  if (std::ranges::all_of(sizes_, [](const auto& size) { return size.has_value(); })) {
    max_unknown_bytes_ = 0;  // A shard that is added later starts empty.
  }
  return known.live_bytes +
         std::min(max_unknown_bytes_, subtract_saturating(used_bytes, known.stored_bytes));
}

uint64_t LiveDataSum::sum_uncounted_bytes() const {
  uint64_t uncounted_bytes = 0;
  for (const std::optional<ShardSize>& size : sizes_) {
    uncounted_bytes += size ? size->uncounted_bytes : 0;
  }
  return uncounted_bytes;
}

}  // namespace caldera
