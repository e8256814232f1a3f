#include "gateway/journal_writer.h"

#include <algorithm>
#include <list>
#include <utility>

#include "base/duration_histogram.h"
#include "runtime/backoff.h"

namespace caldera {
namespace {

const Counter kJournalHedges("journal_hedges");
const Counter kResentBytes("journal_resent_bytes");
const StageHistogram kQueueStage("write_queue");
const StageHistogram kAppendStage("journal_append");

// A smaller batch waits for the one in flight, because its fixed cost would dominate.
constexpr uint64_t kMinOverlapBlockCount = 32;
// An idle journal waits this long for as many blocks as its last batch had, so that the first
// writes of a burst do not start a batch of their own.
constexpr Duration kMaxGatherDelay = 200us;

// Batches beyond JournalOptions::max_batches_in_flight start at most at this interval, which is
// 250 MiB/s. So they cover the latency of slow disks, and do not queue on a faster, saturated path.
constexpr Duration kExtraBatchInterval = 8ms;
constexpr size_t kMaxBatchCountFactor = 4;

constexpr size_t kMaxAttemptCount = 4;  // That one batch has in flight.
constexpr Backoff kRetryBackoff{60ms, 250ms};
// A retry waits until the delay of new writes is below this, so they cannot starve it.
constexpr Duration kMaxRetryShareDelay = 50ms;
constexpr Duration kSlowAppendTimeout = 30s;  // After an attempt of the batch has timed out.

// Reads wait for an append only among many independent writers. The clients of a few volumes would
// lose more throughput than the thread saves.
constexpr size_t kMinCarryingVolumeCount = 10;
constexpr Duration kMaxCarriedReadDelay = BatchPacer::kMaxInterval + 1ms;

// Hedges are limited to a share of the batches, so that overload does not amplify itself.
constexpr double kHedgesPerBatch = 0.02;
constexpr double kHedgeBurstSize = 16;
// The delay is a multiple of the mean time until 8 fragments are durable, which a slow node does
// not raise. See journal/hedging.md.
constexpr int kHedgeDelayFactor = 3;
// A forced hedge needs no budget, and may use a suspect node or exceed the rack limit. It waits for
// a multiple of that delay, and of the mean time of all 11 fragments.
constexpr int kForcedHedgeFactor = 4;
// A batch with fewer than 8 durable fragments is hedged after this long.
constexpr Duration kMaxHedgeDelay = 1s;

// The oldest running attempt stays, because every placement may have a slow node.
void cancel_newer_attempts(std::list<AppendAttempt>& attempts) {
  attempts.remove_if(std::mem_fn(&AppendAttempt::has_failed));
  while (attempts.size() > 1) {
    attempts.pop_back();
  }
}

// While an attempt runs, each further hedge waits until the time since `first_attempt_time` has
// doubled, which bounds the garbage of a slow batch.
Instant get_next_hedge_time(const std::list<AppendAttempt>& attempts, Instant first_attempt_time) {
  if (std::ranges::all_of(attempts, &AppendAttempt::has_failed)) {
    return Instant::min();
  }
  const Instant newest_time = attempts.back().get_start_time();
  return newest_time + (newest_time - first_attempt_time);
}

// The first retries are immediate, because each can replace one failed node.
Duration get_retry_delay(size_t attempt_count) {
  return kRetryBackoff.get_delay(subtract_saturating(attempt_count, kParityFragmentCount));
}

void update_mean(Duration& mean, Duration sample) { mean += (sample - mean) / 16; }

bool has_live_lease(const JournalBatch& batch) {
  return std::ranges::any_of(batch.groups, [](auto& group) { return !group.lease->is_ended; });
}

}  // namespace

JournalWriter::JournalWriter(ObjectIo& io, Committer& committer, SpaceThrottle& throttle,
                             JournalOptions options)
    : io_(io),
      committer_(committer),
      throttle_(throttle),
      options_(options),
      placer_(io),
      hedge_budget_(kHedgesPerBatch, kHedgeBurstSize) {}

Instant JournalWriter::get_read_send_deadline(NodeId node) const {
  const bool is_due = queue_.get_block_count() > 0 &&
                      writing_volume_count_ >= kMinCarryingVolumeCount && placer_.uses_node(node);
  return is_due ? get_cached_time() + kMaxCarriedReadDelay : kEndOfIteration;
}

// See journal/batch-pacing.md.
uint64_t JournalWriter::get_min_batch_size(Instant now) const {
  if (batch_count_ >= options_.max_batches_in_flight) {
    const bool may_exceed = now >= next_extra_batch_time_ &&
                            batch_count_ < kMaxBatchCountFactor * options_.max_batches_in_flight;
    return may_exceed ? options_.max_batch_block_count : UINT64_MAX;
  }
  if (now < pacer_.get_next_batch_time() || batch_count_ > 1) {
    return options_.max_batch_block_count;
  }
  if (batch_count_ == 0) {
    const bool is_gathering =
        queue_.get_block_count() > 0 && now < queue_.get_start_time() + kMaxGatherDelay;
    return is_gathering ? std::min(last_batch_size_, kMinOverlapBlockCount) : 1;
  }
  return std::min<uint64_t>(options_.max_batch_block_count, kMinOverlapBlockCount);
}

// Starts at most one batch in each loop iteration, so that requests and replies are served between.
void JournalWriter::start_batch() {
  const Instant now = get_time();
  if (queue_.get_block_count() >= get_min_batch_size(now)) {
    batches_.spawn(run_batch(now));
  }
  min_batch_size_ = get_min_batch_size(now);
  if (queue_.get_block_count() >= min_batch_size_) {
    Scheduler::get_current().schedule_after_poll(start_callback_);
  } else if (now < pacer_.get_next_batch_time()) {
    start_timer_.schedule_at(pacer_.get_next_batch_time());
  } else if (batch_count_ >= options_.max_batches_in_flight && now < next_extra_batch_time_) {
    start_timer_.schedule_at(next_extra_batch_time_);
  } else if (batch_count_ == 0 && min_batch_size_ > 1) {
    start_timer_.schedule_at(queue_.get_start_time() + kMaxGatherDelay);
  }
}

Task<> JournalWriter::run_batch(Instant start_time) {
  ++batch_count_;
  start_timer_.cancel();
  next_extra_batch_time_ = start_time + kExtraBatchInterval;
  kQueueStage.add(start_time - queue_.get_start_time());
  JournalBatch batch(queue_.take_groups(options_.max_batch_block_count));
  last_batch_size_ = batch.block_count;
  writing_volume_count_ = batch.groups.size();
  pacer_.record_batch(
      {start_time, writing_volume_count_, batch.block_count, queue_.get_active_flow_count()});
  const Status status = co_await store_batch(batch);
  throttle_.record_end(batch.block_count, status.has_value());
  for (WriteGroup& group : batch.groups) {
    if (status) {
      committer_.submit(std::move(group));
    } else {
      group.finish_writes(has_error(status, ErrorCode::kNoSpace)
                              ? BlockWrite::Outcome::kNoSpace
                              : BlockWrite::Outcome::kNotApplied);
    }
  }
  if (status) {
    kAppendStage.add(get_cached_time() - start_time);
    pacer_.record_latency(get_cached_time() - start_time + committer_.get_last_latency());
  }
  --batch_count_;
  // The commit is sent before the next batch is coded, so it also reaches a shared disk first.
  Scheduler::get_current().schedule_after_poll(start_callback_);
}

// Sets the segment of each group. Fails with kNoSpace, or with kFenced if no lease is left.
Task<Status> JournalWriter::store_batch(JournalBatch& batch) {
  hedge_budget_.record_request();
  WaitQueue attempt_ended;
  std::list<AppendAttempt> attempts;
  size_t attempt_count = 0;
  bool was_sent = false;
  Instant retry_time = Instant::min();
  Instant first_attempt_time = get_cached_time();
  Duration timeout = rpc::kDefaultCallTimeout;
  while (has_live_lease(batch)) {
    if (const auto complete = std::ranges::find_if(attempts, &AppendAttempt::is_complete);
        complete != attempts.end()) {
      record_latency(*complete);
      complete->assign_segments(batch);
      co_return Status();
    }
    if (!attempts.empty() && !attempts.back().has_failed() && !try_hedge(attempts.back())) {
      co_await attempt_ended.wait_until(
          std::max(attempts.back().get_start_time() + get_hedge_delay(),
                   get_cached_time() + get_hedge_delay() / 4));
      continue;
    }
    const Instant due_time =
        attempt_count <= kMaxAttemptCount
            ? retry_time
            : std::max(retry_time, get_next_hedge_time(attempts, first_attempt_time));
    if (get_cached_time() < due_time) {
      co_await attempt_ended.wait_until(due_time);
      continue;
    }
    if (std::ranges::any_of(attempts, &AppendAttempt::has_timed_out)) {
      timeout = kSlowAppendTimeout;
    }
    // A rejected attempt leaves its other fragments as garbage, which causes more rejections.
    if (attempt_count > 0 && std::ranges::all_of(attempts, &AppendAttempt::has_failed) &&
        throttle_.get_share().get_delay(io_.nodes.get_space(), get_cached_time()) >
            kMaxRetryShareDelay) {
      attempts.clear();
      co_await sleep_for(kMaxRetryShareDelay / 2);
      first_attempt_time = get_cached_time();
      continue;
    }
    if (attempts.size() == kMaxAttemptCount) {
      if (std::ranges::all_of(attempts, &AppendAttempt::was_rejected)) {
        co_return make_error(ErrorCode::kNoSpace, "full nodes rejected {} attempts",
                             attempts.size());
      }
      cancel_newer_attempts(attempts);
    }
    if (auto placement = attempt_count == 0 ? placer_.place_batch(batch.block_count)
                                            : co_await placer_.place_retry(batch.block_count)) {
      if (std::exchange(was_sent, true)) {
        kResentBytes.add(uint64_t{batch.block_count} * kBlockSize);
        throttle_.get_share().record_write(batch.block_count);
      }
      attempts.emplace_back(io_, placer_, *std::move(placement), attempt_ended)
          .send_batch(batch, options_.max_segment_block_count, timeout);
    } else if (std::ranges::all_of(attempts, &AppendAttempt::has_failed)) {
      // Only a retry has waited for the probes of the full nodes.
      if (attempt_count > 0 && has_error(placement, ErrorCode::kNoSpace)) {
        co_return std::unexpected(placement.error());
      }
      attempts.clear();  // Their segments would block destages and reclamation.
      first_attempt_time = get_cached_time();
    }
    retry_time = get_cached_time() + get_retry_delay(++attempt_count);
  }
  co_return make_error(ErrorCode::kFenced, "every lease of the batch has ended");
}

// Returns whether `attempt` is late because of a few nodes that another placement can avoid.
bool JournalWriter::try_hedge(const AppendAttempt& attempt) {
  const Duration age = get_cached_time() - attempt.get_start_time();
  const bool is_straggler = attempt.get_quorum_latency().has_value();
  const bool is_optional = age < get_forced_hedge_delay();
  if (age < (is_straggler ? get_hedge_delay() : kMaxHedgeDelay) ||
      (is_optional && !hedge_budget_.has_token()) ||
      !placer_.try_avoid_nodes(attempt.list_late_nodes(), is_optional)) {
    return false;
  }
  kJournalHedges.add();
  hedge_budget_.try_acquire();
  return true;
}

void JournalWriter::record_latency(const AppendAttempt& attempt) {
  update_mean(mean_latency_, std::min(attempt.get_quorum_latency().value(), get_hedge_delay()));
  update_mean(mean_complete_latency_,
              std::min(get_cached_time() - attempt.get_start_time(), get_forced_hedge_delay()));
}

Duration JournalWriter::get_hedge_delay() const {
  return std::clamp(kHedgeDelayFactor * mean_latency_, options_.min_hedge_delay, kMaxHedgeDelay);
}

Duration JournalWriter::get_forced_hedge_delay() const {
  return std::min(kForcedHedgeFactor * std::max(get_hedge_delay(), mean_complete_latency_),
                  kMaxHedgeDelay);
}

}  // namespace caldera
