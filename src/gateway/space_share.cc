#include "gateway/space_share.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

namespace caldera {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kBurstDuration = 250ms;

}  // namespace

Duration SpaceShare::get_delay(const ClusterSpace& space, Instant now, uint64_t block_count) {
  const Seconds elapsed = now - std::exchange(update_time_, now);
  const std::optional<double> rate = compute_share_rate(space);
  if (!rate) {
    debt_block_count_ = 0;
    return Duration::zero();
  }
  const double burst_count = *rate * kBurstDuration.count();
  debt_block_count_ = std::max(debt_block_count_ - *rate * elapsed.count(), -burst_count);
  // A large write pays in advance, so that a small one rarely waits for its debt.
  const double debt = debt_block_count_ + std::min(static_cast<double>(block_count), burst_count);
  return std::chrono::duration_cast<Duration>(Seconds(std::max(debt, 0.0) / *rate));
}

}  // namespace caldera
