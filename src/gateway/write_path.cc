#include "gateway/write_path.h"

#include <algorithm>

#include "base/duration_histogram.h"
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
constexpr Duration kMinThrottleDelay = 2ms;  // Shorter delays accumulate.
// A paced write checks its delay at this interval, because the rate changes with the buffer's fill.
constexpr Duration kPacingInterval = 1ms;
constexpr Duration kShareInterval = 10ms;  // The same for a gateway's share of the free space.

bool is_within_one_range(const BlockWrite& write) {
  const uint64_t range_block_count = write.lease->view->get_range_block_count();
  return write.first_block % range_block_count + write.block_count <= range_block_count;
}

bool is_unmapped(const Location& location) { return location.entry.kind == EntryKind::kZero; }

}  // namespace

WritePath::WritePath(MapContext& context, const IoJobRunner& run_job, const GatewayOptions& options)
    : nodes_(context.io.nodes),
      direct_write_block_count_(options.direct_write_block_count),
      no_space_timeout_(options.no_space_timeout),
      destager_(context, run_job, options),
      committer_(context.io.cluster, destager_),
      journal_writer_(context.io, committer_, space_share_, options.journal),
      direct_writer_(run_job, nodes_, committer_) {}

bool WritePath::try_submit(BlockWrite& write) {
  const ClusterSpace space = nodes_.get_space();
  if (is_out_of_space() || is_critical(space) || space.is_at_live_limit ||
      !destager_.has_capacity(*write.lease)) {
    return false;
  }
  if (destager_.get_write_delay(*write.lease) > Duration::zero() ||
      space_share_.get_delay(space, get_cached_time()) > Duration::zero() ||
      !write.lease->buffer_lock.try_acquire()) {
    return false;
  }
  submit(write);
  return true;
}

Task<std::optional<Outcome>> WritePath::submit_when_admitted(BlockWrite& write,
                                                             Outcome previous_outcome) {
  AttachmentLease& lease = *write.lease;
  bool lacks_space = previous_outcome == Outcome::kNoSpace;
  if (!lacks_space && !write.data.empty() && is_critical(nodes_.get_space())) {
    const Instant start_time = get_time();
    co_await throttle_write(write);
    kThrottleStage.add(get_time() - start_time);
  }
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
    } else if (co_await wait_for_buffer(write)) {
      submit(write);
      co_return std::nullopt;
    } else {
      lacks_space = true;
    }
  }
  co_return Outcome::kNotApplied;
}

// Returns false if the lease has ended, or if destages lack the space to make room.
Task<bool> WritePath::wait_for_buffer(const BlockWrite& write) {
  AttachmentLease& lease = *write.lease;
  const Instant start_time = get_time();
  const bool has_data = !write.data.empty();
  Semaphore::Permit lock = lease.buffer_lock.try_acquire();
  bool has_waited = has_data && !lock;
  if (has_waited) {
    lock = co_await lease.buffer_lock.acquire();
  }
  const ScopeExit record_wait([&] {
    if (has_waited) {
      kBackpressureStage.add(get_time() - start_time);
    }
  });
  for (; !lease.is_ended; has_waited = true) {
    if (destager_.has_capacity(lease) || (!has_data && destager_.has_reserve_for_zeros(lease))) {
      const Duration share_delay = space_share_.get_delay(nodes_.get_space(), get_cached_time());
      if (destager_.get_write_delay(lease) + share_delay == Duration::zero() || !has_data) {
        co_return true;
      }
      co_await sleep_for(share_delay > Duration::zero() ? kShareInterval : kPacingInterval);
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
  space_share_.record_write(data_block_count);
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
  const bool waits_for_nodes = co_await is_overwrite_in_outage(write);
  const Instant now = get_time();
  if (now < fail_fast_end_time_ && !waits_for_nodes) {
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
  // Running compactions may hide their progress behind their own copies.
  const Duration timeout =
      no_space_timeout_ * (has_much_garbage(nodes_.get_space()) ? kGarbageTimeoutFactor : 1);
  if (now < write.reclamation_time + timeout) {
    co_return true;
  }
  fail_fast_end_time_ = now + no_space_timeout_ / 10;
  co_return false;
}

// Each delay is computed when its write is next, so the queue speeds up as soon as space returns.
// The volumes take turns, so a deep queue delays another volume by one write.
Task<> WritePath::throttle_write(const BlockWrite& write) {
  kThrottledWrites.add();
  const bool conserves_space = co_await is_overwrite_in_outage(write);
  const Semaphore::Permit volume_lock = co_await write.lease->throttle_lock.acquire();
  const Semaphore::Permit lock = co_await throttle_lock_.acquire();
  if (write.lease->is_ended || get_time() < fail_fast_end_time_) {
    co_return;
  }
  if (next_admission_time_ > get_time() + kMinThrottleDelay) {
    co_await sleep_until(next_admission_time_);
  }
  next_admission_time_ =
      std::max(next_admission_time_, get_time()) +
      compute_write_delay(nodes_.get_space(), write.block_count, conserves_space);
}

}  // namespace caldera
