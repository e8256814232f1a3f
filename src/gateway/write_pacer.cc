#include "gateway/write_pacer.h"

#include <algorithm>

namespace caldera {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kTimePerBlock = 50us;  // At a severity of 0.5.
constexpr double kMaxSeverity = 0.99;
constexpr double kMinSeverity = 0.01;

}  // namespace

void WritePacer::set_severity(double severity, Instant now) {
  if (seconds_per_block_ > 0) {
    granted_block_count_ += Seconds(now - update_time_).count() / seconds_per_block_;
  }
  update_time_ = now;
  severity = std::min(severity, kMaxSeverity);
  seconds_per_block_ =
      severity < kMinSeverity ? 0 : kTimePerBlock.count() * severity / (1 - severity);
}

Duration WritePacer::get_delay(const Account& account) const {
  const double debt = std::max(account.used_block_count_ - granted_block_count_, 0.0);
  return std::chrono::ceil<Duration>(Seconds(debt * seconds_per_block_));
}

bool WritePacer::is_busy(const Account& account) const {
  return account.used_block_count_ > granted_block_count_ - kBurstBlockCount / 2;
}

// Without a limit, a write also clears the volume's debt.
void WritePacer::record_write(Account& account, uint64_t block_count) const {
  const double min_count = granted_block_count_ - kBurstBlockCount;
  account.used_block_count_ =
      seconds_per_block_ == 0
          ? min_count
          : std::max(account.used_block_count_, min_count) + static_cast<double>(block_count);
}

}  // namespace caldera
