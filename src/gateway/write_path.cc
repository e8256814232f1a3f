#include "gateway/write_path.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/duration_histogram.h"

namespace caldera {
namespace {

using Outcome = PendingWrite::Outcome;

const StageHistogram kBackpressureStage("write_backpressure");

constexpr Duration kNoSpaceRetryDelay = 50ms;
constexpr Duration kMinThrottleDelay = 2ms;  // Shorter delays accumulate.

}  // namespace

WritePath::WritePath(MapContext& context, CommitPipeline& pipeline, Executor executor,
                     const GatewayOptions& options)
    : nodes_(context.io.nodes),
      direct_write_block_count_(options.direct_write_block_count),
      no_space_timeout_(options.no_space_timeout),
      pipeline_(pipeline),
      executor_(std::move(executor)),
      direct_writer_(context.io.writer, pipeline),
      destager_(context, pipeline, options) {}

void WritePath::add_lease(std::shared_ptr<AttachmentLease> lease) {
  lease->owner_executor = &executor_;
  destager_.add_lease(std::move(lease));
}

Task<Outcome> WritePath::write_blocks(PendingWrite& write) {
  AttachmentLease& lease = *write.lease;
  CALDERA_ASSERT(write.block_count > 0 && lease.owner_executor == &executor_);
  if (!write.data.empty() && is_critical(nodes_.get_space())) {
    co_await throttle_write(write);
  }
  for (SpaceWait space_wait; !lease.is_ended;) {
    if (destager_.has_capacity(lease) ||
        (write.data.empty() && destager_.has_reserve_for_zeros(lease))) {
      submit(write);
      lease.pending_entry_count += write.entry_count;
      while (!write.outcome) {
        co_await write.finished.wait();
      }
      lease.pending_entry_count -= write.entry_count;
      if (write.outcome != Outcome::kNoSpace) {
        destager_.check_budgets(lease);
        co_return *write.outcome;
      }
    } else if (!destager_.is_out_of_space()) {
      destager_.check_budgets(lease);
      const Instant start_time = get_time();
      co_await destager_.wait_for_capacity(write.lease);
      kBackpressureStage.add(get_time() - start_time);
      continue;
    }

    if (!co_await should_wait_for_space(write, space_wait)) {
      co_return Outcome::kNoSpace;
    }
    co_await sleep_for(kNoSpaceRetryDelay);
  }
  co_return Outcome::kNotApplied;
}

void WritePath::submit(PendingWrite& write) {
  write.outcome.reset();
  write.entry_count = 1;
  if (write.data.empty()) {
    pipeline_.commit_writes({.writes = {&write}});
  } else if (write.block_count >= direct_write_block_count_) {
    direct_writer_.submit(write);
  } else {
    write.entry_count = write.block_count;
    write.submit_time = get_time();
    write.checksums.clear();
    for (size_t offset = 0; offset < write.data.size(); offset += kBlockSize) {
      write.checksums.push_back(
          compute_checksum(write.data.get_bytes().subspan(offset, kBlockSize)));
    }
    journal_writes_.push_back(&write);
    submit_callback_.schedule_last();
  }
}

// An overwrite adds no live data, so in an outage it lacks only the space of the absent nodes.
Task<bool> WritePath::is_overwrite_in_outage(const PendingWrite& write) {
  if (write.data.empty() || !nodes_.has_outage()) {
    co_return false;
  }
  const auto locations = co_await write.lease->view->find_locations(
      write.first_block, write.first_block + write.block_count);
  co_return locations&& std::ranges::none_of(
      *locations, [](const Location& location) { return location.entry.kind == EntryKind::kZero; });
}

// The timeout restarts whenever reclamation makes progress.
Task<bool> WritePath::should_wait_for_space(const PendingWrite& write, SpaceWait& wait) {
  const bool waits_for_nodes = co_await is_overwrite_in_outage(write);
  const Instant now = get_time();
  if (now < fail_fast_end_time_ && !waits_for_nodes) {
    co_return false;
  }
  if (!wait.min_used_bytes) {
    destager_.request_all();
  }
  const uint64_t used_bytes = nodes_.get_space().used_bytes;
  if (waits_for_nodes || used_bytes < wait.min_used_bytes.value_or(UINT64_MAX)) {
    wait = {used_bytes, now};
  }
  if (now < std::max(wait.progress_time, destager_.get_last_success_time()) + no_space_timeout_) {
    co_return true;
  }
  fail_fast_end_time_ = now + no_space_timeout_ / 10;
  co_return false;
}

// Each delay is computed when its write is next, so the queue speeds up as soon as space returns.
Task<> WritePath::throttle_write(const PendingWrite& write) {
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
