#include "gateway/write_path.h"

#include <algorithm>

#include "base/duration_histogram.h"
#include "gateway/volume_writer.h"

namespace caldera {
namespace {

using Outcome = BlockWrite::Outcome;

const StageHistogram kBackpressureStage("write_backpressure");
const Counter kThrottledWrites("space_throttled_writes");

constexpr Duration kNoSpaceRetryDelay = 50ms;
constexpr int kGarbageTimeoutFactor = 6;
constexpr Duration kMinThrottleDelay = 2ms;  // Shorter delays accumulate.

bool is_within_one_range(const BlockWrite& write) {
  const uint64_t range_block_count = write.lease->view->get_range_block_count();
  return write.first_block % range_block_count + write.block_count <= range_block_count;
}

}  // namespace

WritePath::WritePath(MapContext& context, SharedUsage& shared_usage, const IoJobRunner& run_job,
                     const GatewayOptions& options)
    : nodes_(context.io.nodes),
      direct_write_block_count_(options.direct_write_block_count),
      no_space_timeout_(options.no_space_timeout),
      destager_(context, shared_usage, run_job, options),
      committer_(context.io.cluster, destager_),
      journal_writer_(context.io, committer_, options.journal),
      direct_writer_(run_job, nodes_, committer_) {}

bool WritePath::try_submit(BlockWrite& write) {
  if (is_out_of_space() || is_critical(nodes_.get_space()) ||
      !destager_.has_capacity(*write.lease)) {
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
    co_await throttle_write(write);
  }
  while (!lease.is_ended) {
    if (std::exchange(lacks_space, false)) {
      if (!co_await should_wait_for_space(write)) {
        co_return Outcome::kNoSpace;
      }
      co_await sleep_for(kNoSpaceRetryDelay);
    } else if (destager_.has_capacity(lease) ||
               (write.data.empty() && destager_.has_reserve_for_zeros(lease))) {
      submit(write);
      co_return std::nullopt;
    } else if (destager_.is_out_of_space()) {
      lacks_space = true;
    } else {
      destager_.check_budgets(lease);
      const Instant start_time = get_time();
      co_await destager_.wait_for_capacity(write.lease);
      kBackpressureStage.add(get_time() - start_time);
    }
  }
  co_return Outcome::kNotApplied;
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
}

// An overwrite adds no live data, so in an outage it lacks only the space of the absent nodes.
Task<bool> WritePath::is_overwrite_in_outage(const BlockWrite& write) {
  if (write.data.empty() || !nodes_.has_outage()) {
    co_return false;
  }
  const auto locations = co_await write.lease->view->find_locations(
      write.first_block, write.first_block + write.block_count);
  co_return locations&& std::ranges::none_of(
      *locations, [](const Location& location) { return location.entry.kind == EntryKind::kZero; });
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
Task<> WritePath::throttle_write(const BlockWrite& write) {
  kThrottledWrites.add();
  const bool conserves_space = co_await is_overwrite_in_outage(write);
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
