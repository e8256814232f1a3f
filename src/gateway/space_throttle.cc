#include "gateway/space_throttle.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "gateway/attachment_lease.h"

namespace caldera {
namespace {

constexpr Duration kMinDelay = 2ms;  // Shorter delays accumulate.
// The first waiter computes its delay at this interval, so it speeds up as soon as space returns.
constexpr Duration kUpdateInterval = 10ms;

}  // namespace

bool SpaceThrottle::is_open(const ClusterSpace& space, uint32_t block_count) {
  return waiters_.empty() && !is_critical(space) && fits_window(space, block_count) &&
         share_.get_delay(space, get_cached_time(), block_count) == Duration::zero();
}

Task<bool> SpaceThrottle::wait_for_turn(AttachmentLease& lease, uint32_t block_count,
                                        Pacing pacing) {
  max_waiting_block_count_ = std::max(waiters_.empty() ? 0 : max_waiting_block_count_, block_count);
  lease.finish_tag = std::max(lease.finish_tag, virtual_time_) + block_count;
  const auto position = waiters_.emplace(lease.finish_tag, &lease);
  std::optional<decltype(unpaced_waiters_)::iterator> unpaced_position;
  if (pacing == Pacing::kNone) {
    unpaced_position = unpaced_waiters_.insert(*position);
  }
  const ScopeExit leave_queue([&] {
    waiters_.erase(position);
    if (unpaced_position) {
      unpaced_waiters_.erase(*unpaced_position);
    }
    wake_first_waiters();
  });
  for (const uint64_t interruption_count = interruption_count_; !lease.is_ended;) {
    if (pacing == Pacing::kNormal && interruption_count != interruption_count_) {
      lease.finish_tag -= block_count;
      break;
    }
    const bool is_first = position == waiters_.begin();
    if (!is_first &&
        (unpaced_position != unpaced_waiters_.begin() || get_time() >= pacing_end_time_)) {
      co_await lease.capacity_changed.wait();
    } else if (const Duration delay = try_admit(block_count, pacing); delay > Duration::zero()) {
      co_await lease.capacity_changed.wait_for(std::clamp(delay, kMinDelay, kUpdateInterval));
    } else {
      if (is_first) {
        virtual_time_ = std::max(virtual_time_, position->first);
      }
      co_return true;
    }
  }
  co_return false;
}

void SpaceThrottle::interrupt_paced_waiters() {
  ++interruption_count_;
  for (const auto& [finish_tag, lease] : waiters_) {
    lease->capacity_changed.notify_all();
  }
}

void SpaceThrottle::record_start(uint64_t block_count) {
  active_block_count_ += block_count;
  share_.record_write(block_count);
}

void SpaceThrottle::record_end(uint64_t block_count, bool is_stored) {
  CALDERA_ASSERT(active_block_count_ >= block_count);
  active_block_count_ -= block_count;
  if (is_stored) {
    last_store_time_ = get_cached_time();
  }
  wake_first_waiters();
}

// All writes in flight may go to the same nodes. If one rejects a fragment, the others are garbage.
bool SpaceThrottle::fits_window(const ClusterSpace& space, uint32_t block_count) const {
  return active_block_count_ == 0 || space.get_total_bytes() == 0 ||
         (active_block_count_ + block_count) * kCellSize <= nodes_.get_window_bytes();
}

// Returns 0 if the write is admitted, and otherwise the time to wait.
Duration SpaceThrottle::try_admit(uint32_t block_count, Pacing pacing) {
  const ClusterSpace space = nodes_.get_space();
  const Instant now = get_time();
  if (!fits_window(space, block_count)) {
    return kUpdateInterval;
  }
  const Duration share_delay = share_.get_delay(space, now, block_count);
  if (share_delay > Duration::zero() || pacing == Pacing::kNone) {
    return share_delay;
  }
  const bool conserves_space = pacing == Pacing::kConserving;
  // Unused time accumulates only for the largest waiting write, which smaller ones have passed.
  const Duration max_credit = compute_write_delay(space, max_waiting_block_count_, conserves_space);
  const Instant due_time = std::max(paid_time_, now - max_credit) +
                           compute_write_delay(space, block_count, conserves_space);
  if (due_time > now + kMinDelay) {
    // The delay is computed again after kUpdateInterval.
    pacing_end_time_ = std::min(due_time - kMinDelay, now + kUpdateInterval);
    if (!unpaced_waiters_.empty()) {
      unpaced_waiters_.begin()->second->capacity_changed.notify_all();
    }
    return due_time - now;
  }
  paid_time_ = due_time;
  return Duration::zero();
}

void SpaceThrottle::wake_first_waiters() {
  for (const auto* waiters : {&waiters_, &unpaced_waiters_}) {
    if (!waiters->empty()) {
      waiters->begin()->second->capacity_changed.notify_all();
    }
  }
}

}  // namespace caldera
