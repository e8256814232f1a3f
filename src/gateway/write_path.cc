#include "gateway/write_path.h"

#include <algorithm>

#include "base/duration_histogram.h"
#include "base/log.h"
#include "base/scope_exit.h"
#include "gateway/volume_writer.h"

namespace caldera {
namespace {

using Outcome = BlockWrite::Outcome;

const StageHistogram kBackpressureStage("write_backpressure");
const StageHistogram kThrottleStage("write_throttle");
const Counter kThrottledWrites("space_throttled_writes");

constexpr Duration kNoSpaceRetryDelay = 50ms;
constexpr int kGarbageTimeoutFactor = 6;
constexpr int kFailFastDivisor = 10;
// A paced write checks its delay at this interval, because the rate changes with the buffer's fill.
constexpr Duration kPacingInterval = 1ms;

bool is_within_one_range(const BlockWrite& write) {
  const uint64_t range_block_count = write.lease->view->get_range_block_count();
  return write.first_block % range_block_count + write.block_count <= range_block_count;
}

bool is_unmapped(const Location& location) { return location.entry.kind == EntryKind::kZero; }

// A job may run on another thread, whose NodeSelector must then follow `nodes`.
IoJobRunner share_rack_limit(IoJobRunner run_job, const NodeSelector& nodes) {
  return [run_job = std::move(run_job), &nodes](IoJob job) {
    return run_job([job = std::move(job), waits = nodes.waits_for_rack_space()](ObjectIo& io) {
      io.nodes.set_waits_for_rack_space(waits);
      return job(io);
    });
  };
}

}  // namespace

WritePath::WritePath(MapContext& context, const IoJobRunner& run_job, const GatewayOptions& options)
    : nodes_(context.io.nodes),
      direct_write_block_count_(options.direct_write_block_count),
      no_space_timeout_(options.no_space_timeout),
      throttle_(nodes_),
      reconciliation_(context.io.cluster),
      destager_(context, share_rack_limit(run_job, nodes_), options),
      committer_(context.io.cluster, destager_),
      journal_writer_(context.io, committer_, throttle_, options.journal),
      direct_writer_(share_rack_limit(run_job, nodes_), nodes_, committer_, throttle_) {
  nodes_.set_waits_for_rack_space(true);
}

bool WritePath::try_submit(BlockWrite& write) {
  const ClusterSpace space = nodes_.get_space();
  if (is_out_of_space() || space.is_at_live_limit || !destager_.has_capacity(*write.lease)) {
    return false;
  }
  if (destager_.get_write_delay(*write.lease) > Duration::zero() ||
      !throttle_.is_open(space, write.block_count) || !write.lease->buffer_lock.try_acquire()) {
    return false;
  }
  submit(write);
  return true;
}

Task<std::optional<Outcome>> WritePath::submit_when_admitted(BlockWrite& write,
                                                             Outcome previous_outcome) {
  AttachmentLease& lease = *write.lease;
  write.admission_start_time = write.admission_start_time.value_or(get_time());
  bool lacks_space = previous_outcome == Outcome::kNoSpace;
  bool adds_data = false;
  if (nodes_.get_space().is_at_live_limit) {
    adds_data = co_await has_unmapped_blocks(write);
  }
  while (!lease.is_ended) {
    if (std::exchange(lacks_space, false) || (adds_data && nodes_.get_space().is_at_live_limit)) {
      if (!co_await should_wait_for_space(write)) {
        co_return Outcome::kNoSpace;
      }
      co_await sleep_for(kNoSpaceRetryDelay);
    } else if (co_await wait_for_admission(write, previous_outcome == Outcome::kNoSpace)) {
      submit(write);
      co_return std::nullopt;
    } else {
      lacks_space = true;
    }
  }
  co_return Outcome::kNotApplied;
}

// Fails as wait_for_buffer() does. A retry has had its turn within its volume, and its delay.
Task<bool> WritePath::wait_for_admission(const BlockWrite& write, bool is_retry) {
  if (write.data.empty()) {
    co_return co_await wait_for_buffer(write);
  }
  AttachmentLease& lease = *write.lease;
  const Instant start_time = get_cached_time();
  bool is_throttled = !throttle_.is_open(nodes_.get_space(), write.block_count);
  const ScopeExit record_wait([&] {
    if (const Duration duration = get_cached_time() - start_time; is_throttled) {
      kThrottledWrites.add();
      kThrottleStage.add(duration);
    } else if (duration > Duration::zero()) {
      kBackpressureStage.add(duration);
    }
  });
  Semaphore::Permit lock;
  if (!is_retry) {
    lock = co_await lease.buffer_lock.acquire();
  }
  while (co_await wait_for_buffer(write)) {
    if (throttle_.is_open(nodes_.get_space(), write.block_count)) {
      co_return true;
    }
    is_throttled = true;
    SpaceThrottle::Pacing pacing = SpaceThrottle::Pacing::kNone;
    if (!is_retry) {
      pacing = co_await choose_pacing(write);
    }
    if (!co_await throttle_.wait_for_turn(lease, write.block_count, pacing)) {
      continue;
    }
    is_retry = true;
    if (destager_.has_capacity(lease)) {
      co_return true;
    }
  }
  co_return false;
}

// Returns false if the lease has ended, or if destages lack the space to make room.
Task<bool> WritePath::wait_for_buffer(const BlockWrite& write) {
  AttachmentLease& lease = *write.lease;
  const bool has_data = !write.data.empty();
  while (!lease.is_ended) {
    if (destager_.has_capacity(lease) || (!has_data && destager_.has_reserve_for_zeros(lease))) {
      if (destager_.get_write_delay(lease) == Duration::zero() || !has_data) {
        co_return true;
      }
      co_await sleep_for(kPacingInterval);
    } else if (destager_.is_out_of_space()) {
      break;
    } else {
      destager_.check_budgets(lease);
      co_await destager_.wait_for_capacity(write.lease);
    }
  }
  co_return false;
}

void WritePath::submit(BlockWrite& write) {
  AttachmentLease& lease = *write.lease;
  CALDERA_ASSERT(write.block_count > 0 && !lease.is_ended);
  write.writer->record_submission(write);
  if (!nodes_.waits_for_rack_space()) {
    update_rack_limit(nodes_.get_space());
  }
  write.entry_count = 1;
  if (write.data.empty()) {
    WriteGroup group{.lease = &lease};
    group.add_write(write);
    committer_.submit(std::move(group));
  } else if (write.block_count >= direct_write_block_count_ && is_within_one_range(write)) {
    direct_writer_.submit(write);
  } else {
    write.entry_count = write.block_count;
    journal_writer_.submit(write);
  }
  lease.pending_entry_count += write.entry_count;
  const uint64_t data_block_count = write.data.empty() ? 0 : write.block_count;
  destager_.record_write(lease, write.entry_count, data_block_count);
  throttle_.record_start(data_block_count);
}

// A write whose blocks cannot be looked up counts as an overwrite.
Task<bool> WritePath::has_unmapped_blocks(const BlockWrite& write) {
  if (write.data.empty()) {
    co_return false;
  }
  const auto locations = co_await write.lease->view->find_locations(
      write.first_block, write.first_block + write.block_count);
  co_return locations.has_value() && std::ranges::any_of(*locations, is_unmapped);
}

// An overwrite adds no live data, so in an outage it lacks only the space of the absent nodes.
Task<bool> WritePath::is_overwrite_in_outage(const BlockWrite& write) {
  if (write.data.empty() || !nodes_.has_outage()) {
    co_return false;
  }
  const auto locations = co_await write.lease->view->find_locations(
      write.first_block, write.first_block + write.block_count);
  co_return locations.has_value() && std::ranges::none_of(*locations, is_unmapped);
}

// The timeout restarts whenever reclamation makes progress.
Task<bool> WritePath::should_wait_for_space(BlockWrite& write) {
  const bool is_in_outage = co_await is_overwrite_in_outage(write);
  const bool adds_data = co_await has_unmapped_blocks(write);
  // The end of a shard's outage may free the space of the retained sources.
  const bool waits_for_nodes =
      is_in_outage ||
      ((!adds_data || !nodes_.get_space().is_at_live_limit) && reconciliation_.is_pending());
  const Instant now = get_time();
  Instant& fail_fast_end_time = adds_data ? unmapped_fail_fast_end_time_ : fail_fast_end_time_;
  if (now < fail_fast_end_time && !waits_for_nodes) {
    // The period lasts until the writes that were queued at its start have had their attempt.
    if (write.admission_start_time <= last_timeout_time_) {
      fail_fast_end_time = now + no_space_timeout_ / kFailFastDivisor;
    }
    co_return false;
  }
  if (!write.min_used_bytes) {
    write.wait_start_time = now;
    destager_.request_all();
  }
  const uint64_t used_bytes = nodes_.get_space().used_bytes;
  if (waits_for_nodes || used_bytes < write.min_used_bytes.value_or(UINT64_MAX)) {
    write.min_used_bytes = used_bytes;
    write.reclamation_time = now;
  }
  // Destages of later requests free no space that was in use when the wait began, and never end.
  if (const Destager::Success destage = destager_.get_last_success();
      destage.append_time <= write.wait_start_time) {
    write.reclamation_time = std::max(write.reclamation_time, destage.end_time);
  }
  // Other writes may take the freed space at once. An overwrite needs no more than that.
  if (!adds_data) {
    write.reclamation_time = std::max(write.reclamation_time, throttle_.get_last_store_time());
  }
  write.reclamation_time = std::max(write.reclamation_time, rack_limit_suspension_time_);
  // Running compactions may hide their progress behind their own copies.
  const Duration timeout =
      no_space_timeout_ * (has_much_garbage(nodes_.get_space()) ? kGarbageTimeoutFactor : 1);
  if (now >= (waits_for_nodes ? write.wait_start_time : write.reclamation_time) + timeout &&
      nodes_.waits_for_rack_space() && nodes_.is_limited_by_racks()) {
    suspend_rack_limit();
    co_return true;
  }
  if (now < write.reclamation_time + timeout) {
    co_return true;
  }
  last_timeout_time_ = now;
  unmapped_fail_fast_end_time_ = fail_fast_end_time = now + no_space_timeout_ / kFailFastDivisor;
  throttle_.interrupt_paced_waiters();
  co_return false;
}

// A write is exposed to the loss of a rack rather than refused.
void WritePath::suspend_rack_limit() {
  log_warning("writes exceed the rack limit because no space returns in the smaller racks");
  nodes_.set_waits_for_rack_space(false);
  rack_limit_suspension_time_ = get_time();
}

void WritePath::update_rack_limit(const ClusterSpace& space) {
  nodes_.set_waits_for_rack_space(
      !is_critical(space) && get_cached_time() > rack_limit_suspension_time_ + no_space_timeout_);
}

// A write that will fail at once has no delay.
Task<SpaceThrottle::Pacing> WritePath::choose_pacing(const BlockWrite& write) {
  if (co_await is_overwrite_in_outage(write)) {
    co_return SpaceThrottle::Pacing::kConserving;
  }
  bool fails_fast = get_time() < fail_fast_end_time_;
  if (!fails_fast && get_time() < unmapped_fail_fast_end_time_) {
    fails_fast = co_await has_unmapped_blocks(write);
  }
  co_return fails_fast ? SpaceThrottle::Pacing::kNone : SpaceThrottle::Pacing::kNormal;
}

}  // namespace caldera
