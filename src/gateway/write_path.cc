#include "gateway/write_path.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/duration_histogram.h"

namespace caldera {
namespace {

using Outcome = PendingWrite::Outcome;

const StageHistogram kBackpressureStage("write_backpressure");

constexpr Duration kNoSpaceRetryDelay = 50ms;

// Below this share of free space, the write rate falls about in proportion to the free space, until
// it equals the rate of reclamation. The lower bound lets a full cluster reach ENOSPC.
constexpr double kThrottleSpaceFraction = 0.02;
constexpr double kMinThrottleSpaceFraction = 0.002;
constexpr Duration kTimePerBlock = 100us;    // At half of kThrottleSpaceFraction.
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

void WritePath::add_hold(std::shared_ptr<Hold> hold) {
  hold->owner_executor = &executor_;
  destager_.add_hold(std::move(hold));
}

Task<Outcome> WritePath::write_blocks(PendingWrite& write) {
  Hold& hold = *write.hold;
  CALDERA_ASSERT(write.block_count > 0 && hold.owner_executor == &executor_);
  if (!write.data.empty() && nodes_.get_free_space_fraction() < kThrottleSpaceFraction) {
    co_await throttle_write(write);
  }
  for (std::optional<Instant> no_space_deadline; !hold.is_ended;) {
    if (destager_.has_capacity(hold) ||
        (write.data.empty() && destager_.has_reserve_for_zeros(hold))) {
      submit(write);
      hold.pending_entry_count += write.entry_count;
      while (!write.outcome) {
        co_await write.finished.wait();
      }
      hold.pending_entry_count -= write.entry_count;
      if (write.outcome != Outcome::kNoSpace) {
        destager_.check_budgets(hold);
        co_return *write.outcome;
      }
    } else if (!destager_.is_out_of_space()) {
      destager_.check_budgets(hold);
      const Instant start_time = get_time();
      co_await destager_.wait_for_capacity(write.hold);
      kBackpressureStage.add(get_time() - start_time);
      continue;
    }

    const Instant now = get_time();
    if (now < fail_fast_end_time_) {
      co_return Outcome::kNoSpace;
    }
    if (!no_space_deadline) {
      no_space_deadline = now + no_space_timeout_;
      destager_.request_all();
    } else if (now >= *no_space_deadline) {
      fail_fast_end_time_ = now + no_space_timeout_ / 10;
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

// Each delay is computed when its write is next, so the queue speeds up as soon as space returns.
Task<> WritePath::throttle_write(const PendingWrite& write) {
  const Semaphore::Permit lock = co_await throttle_lock_.acquire();
  if (write.hold->is_ended || get_time() < fail_fast_end_time_) {
    co_return;
  }
  if (next_admission_time_ > get_time() + kMinThrottleDelay) {
    co_await sleep_until(next_admission_time_);
  }
  const double free_fraction = std::clamp(nodes_.get_free_space_fraction(),
                                          kMinThrottleSpaceFraction, kThrottleSpaceFraction);
  const double scarcity = kThrottleSpaceFraction / free_fraction - 1;
  next_admission_time_ =
      std::max(next_admission_time_, get_time()) +
      std::chrono::duration_cast<Duration>(kTimePerBlock * write.block_count * scarcity);
}

}  // namespace caldera
