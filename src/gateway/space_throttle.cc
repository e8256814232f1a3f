#include "gateway/space_throttle.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace caldera {
namespace {

constexpr Duration kMinDelay = 2ms;  // Shorter delays accumulate.
// The first waiter computes its delay at this interval, so it speeds up as soon as space returns.
constexpr Duration kUpdateInterval = 10ms;

}  // namespace

bool SpaceThrottle::try_admit(const ClusterSpace& space, const BlockWrite& write) {
  if (!waiters_.empty() || is_critical(space)) {
    return false;
  }
  max_waiting_block_count_ = write.block_count;
  return admit_or_get_delay(space, write, Pacing::kNone) == Duration::zero();
}

Task<> SpaceThrottle::wait_for_turn(const BlockWrite& write, Pacing pacing) {
  AttachmentLease& lease = *write.lease;
  const uint32_t block_count = write.block_count;
  max_waiting_block_count_ = std::max(waiters_.empty() ? 0 : max_waiting_block_count_, block_count);
  lease.finish_tag = std::max(lease.finish_tag, virtual_time_) + block_count;
  const auto position = waiters_.emplace(lease.finish_tag, &lease);
  const ScopeExit leave_queue([&] {
    waiters_.erase(position);
    wake_first_waiter();
  });
  while (!lease.is_ended) {
    if (position != waiters_.begin()) {
      co_await lease.capacity_changed.wait();
    } else if (const Duration delay = admit_or_get_delay(nodes_.get_space(), write, pacing);
               delay > Duration::zero()) {
      co_await lease.capacity_changed.wait_for(std::clamp(delay, kMinDelay, kUpdateInterval));
    } else {
      virtual_time_ = std::max(virtual_time_, position->first);
      break;
    }
  }
}

bool SpaceThrottle::lacks_disk_space(const BlockWrite& write) {
  const ClusterSpace space = nodes_.get_space();
  return is_critical(space) || !fits_window(space, write.block_count) ||
         share_.get_delay(space, get_cached_time(), write.block_count) > Duration::zero();
}

void SpaceThrottle::record_start(const BlockWrite& write) {
  active_block_count_ += write.block_count;
  active_entry_count_ += write.entry_count;
  share_.record_write(write.block_count);
}

void SpaceThrottle::record_end(uint64_t block_count, uint64_t entry_count, bool is_stored) {
  CALDERA_ASSERT(active_block_count_ >= block_count && active_entry_count_ >= entry_count);
  active_block_count_ -= block_count;
  active_entry_count_ -= entry_count;
  if (is_stored) {
    last_store_time_ = get_cached_time();
  }
  wake_first_waiter();
}

// All writes in flight may go to the same nodes. If one rejects a fragment, the others are garbage.
bool SpaceThrottle::fits_window(const ClusterSpace& space, uint32_t block_count) const {
  return active_block_count_ == 0 || space.get_total_bytes() == 0 ||
         (active_block_count_ + block_count) * kCellSize <= nodes_.get_window_bytes();
}

// Returns 0 if the write is admitted, and otherwise the time to wait.
Duration SpaceThrottle::admit_or_get_delay(const ClusterSpace& space, const BlockWrite& write,
                                           Pacing pacing) {
  const Instant now = get_cached_time();
  if (!fits_window(space, write.block_count)) {
    return kUpdateInterval;
  }
  if (const Duration delay = share_.get_delay(space, now, write.block_count);
      delay > Duration::zero()) {
    return delay;
  }
  const Duration entry_delay = destager_.get_entry_delay(*write.lease, active_entry_count_);
  const auto get_delay = [&](uint32_t block_count, uint32_t entry_count) {
    return pacing == Pacing::kNone
               ? entry_delay * entry_count
               : std::max(entry_delay * entry_count,
                          compute_write_delay(space, block_count, pacing == Pacing::kConserving));
  };
  const Duration delay = get_delay(write.block_count, write.entry_count);
  if (delay == Duration::zero()) {
    return delay;
  }
  // Unused time accumulates for the largest waiting write, which smaller ones have passed, and for
  // the lateness of a wakeup.
  const Duration max_credit =
      std::max(get_delay(max_waiting_block_count_, max_waiting_block_count_), kUpdateInterval);
  const Instant due_time = std::max(paid_time_, now - max_credit) + delay;
  if (due_time > now + kMinDelay) {
    return due_time - now;
  }
  paid_time_ = due_time;
  return Duration::zero();
}

void SpaceThrottle::wake_first_waiter() {
  if (!waiters_.empty()) {
    waiters_.begin()->second->capacity_changed.notify_all();
  }
}

}  // namespace caldera
