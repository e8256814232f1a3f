#include "gateway/journal_writer.h"

#include <algorithm>

#include "base/duration_histogram.h"
#include "base/log.h"
#include "chunk/fragment_mask.h"
#include "gateway/shard_session.h"
#include "protocol/storage_methods.h"
#include "runtime/backoff.h"

namespace caldera {
namespace {

const Counter kJournalHedges("journal_hedges");
const Counter kResentBytes("journal_resent_bytes");
const StageHistogram kQueueStage("write_queue");
const StageHistogram kAppendStage("journal_append");

// Batches with many volumes are spaced, because more independent writers then join the next one. A
// few volumes get an interval below the duration of an append, so they never wait for it.
constexpr Duration kBatchIntervalPerVolume = 150us;
constexpr Duration kMaxBatchInterval = 2500us;
// A smaller batch waits for the one in flight, because its fixed cost would dominate.
constexpr uint64_t kMinOverlapBlockCount = 32;

constexpr size_t kMaxAttemptCount = 4;  // That one batch has in flight.
constexpr Backoff kRetryBackoff{.min_delay = 10ms, .max_delay = 250ms};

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

// A placement is replaced after it has filled this part of its smallest node's free space, within
// bounds, so that nodes fill evenly.
constexpr uint64_t kPlacementSpaceDivisor = 32;
constexpr uint64_t kMinPlacementBudget = 64 * kKiB;
constexpr uint64_t kMaxPlacementBudget = 1 * kGiB;

// The first retries are immediate, because each can replace one failed node.
Duration get_retry_delay(size_t retry_count) {
  return retry_count < kParityFragmentCount ? Duration::zero()
                                            : kRetryBackoff.get_delay(retry_count);
}

void update_mean(Duration& mean, Duration sample) { mean += (sample - mean) / 16; }

bool has_live_lease(JournalBatch& batch) {
  return std::ranges::any_of(batch.get_groups(),
                             [](auto& group) { return !group.lease->is_ended; });
}

}  // namespace

JournalWriter::JournalWriter(ObjectIo& io, Committer& committer, const Executor& executor,
                             JournalOptions options)
    : io_(io),
      committer_(committer),
      options_(options),
      queue_([this, &executor] { executor([this] { start_callback_.schedule_last(); }); }),
      hedge_budget_(kHedgesPerBatch, kHedgeBurstSize) {}

// See journal/batch-pacing.md.
void JournalWriter::start_batches() {
  while (batches_.size() < options_.max_batches_in_flight) {
    const bool is_due = get_time() >= next_batch_time_;
    uint64_t min_block_count = divide_round_up(options_.max_batch_block_count, 4);
    if (is_due) {
      min_block_count = batches_.empty() ? 1 : std::min(min_block_count, kMinOverlapBlockCount);
    }
    std::vector<PendingWrite*> writes =
        queue_.take_writes(min_block_count, options_.max_batch_block_count);
    if (writes.empty()) {
      if (!is_due) {
        start_callback_.schedule_at(next_batch_time_);
      }
      return;
    }
    batches_.spawn(run_batch(std::move(writes)));
  }
}

Task<> JournalWriter::run_batch(std::vector<PendingWrite*> writes) {
  const Instant start_time = get_time();
  kQueueStage.add(start_time - writes.front()->submit_time);
  JournalBatch batch(writes);
  next_batch_time_ =
      start_time +
      std::min<Duration>(kBatchIntervalPerVolume * batch.get_groups().size(), kMaxBatchInterval);
  if (auto groups = co_await store_batch(batch)) {
    kAppendStage.add(get_time() - start_time);
    for (size_t index = 0; index < groups->size(); ++index) {
      (*groups)[index].writes = std::move(batch.get_groups()[index].writes);
      committer_.submit(std::move((*groups)[index]));
    }
  } else {
    for (JournalBatch::Group& group : batch.get_groups()) {
      post_outcome(std::move(group.writes), groups.error().code == ErrorCode::kNoSpace
                                                ? PendingWrite::Outcome::kNoSpace
                                                : PendingWrite::Outcome::kNotApplied);
    }
  }
  // The commit is sent before the next batch is coded, so it also reaches a shared disk first.
  co_await yield_to_loop();
  start_callback_.schedule_last();
}

// Returns where each group is stored. Fails with kNoSpace, or with kFenced if no lease is left.
Task<Result<std::vector<StoredWrites>>> JournalWriter::store_batch(JournalBatch& batch) {
  hedge_budget_.record_request();
  std::list<Attempt> attempts;
  TaskScope appends;
  size_t retry_count = 0;
  Instant retry_time = Instant::min();
  while (has_live_lease(batch)) {
    const auto complete =
        std::ranges::find(attempts, kAllFragmentsMask, &Attempt::durable_fragments);
    if (complete != attempts.end()) {
      update_mean(mean_complete_latency_,
                  std::min(get_time() - complete->start_time, get_forced_hedge_delay()));
      co_return std::move(complete->groups);
    }
    if (!attempts.empty() && !attempts.back().has_failed && !try_hedge(attempts.back())) {
      co_await appends.wait_for_next(get_time() + get_hedge_delay() / 4);
      continue;
    }
    if (get_time() < retry_time) {
      co_await appends.wait_for_next(retry_time);
      continue;
    }
    if (attempts.size() == kMaxAttemptCount) {
      appends.cancel_all();
      attempts.clear();
    }
    const Status status = start_attempt(batch, attempts, appends);
    if (has_error(status, ErrorCode::kNoSpace) &&
        std::ranges::all_of(attempts, &Attempt::has_failed)) {
      co_return std::unexpected(status.error());
    }
    retry_time = get_time() + get_retry_delay(retry_count++);
  }
  co_return make_error(ErrorCode::kFenced, "every lease of the batch has ended");
}

Status JournalWriter::start_attempt(JournalBatch& batch, std::list<Attempt>& attempts,
                                    TaskScope& appends) {
  RETURN_IF_ERROR(update_placement());
  placement_budget_bytes_ -= int64_t{batch.get_block_count()} * kCellSize;
  kResentBytes.add(attempts.empty() ? 0 : uint64_t{batch.get_block_count()} * kBlockSize);
  Attempt& attempt = attempts.emplace_back(placement_);
  attempt.start_time = get_time();
  attempt.groups.reserve(batch.get_groups().size());
  std::array<proto::AppendRequest, kFragmentCount> requests;
  for (proto::AppendRequest& request : requests) {
    request.mutable_extents()->reserve(batch.get_groups().size() * sizeof(AppendExtent));
  }
  for (const JournalBatch::Group& group : batch.get_groups()) {
    std::shared_ptr<OpenSegment> segment = group.lease->pipeline_state.segments.get_open_segment(
        group.lease->session->get_session(), placement_, options_.max_segment_block_count);
    const uint32_t offset = segment->block_count;
    segment->block_count += group.block_count;
    const ShardId shard = group.lease->session->get_session().get_shard();
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      append_record(*requests[index].mutable_extents(),
                    AppendExtent{.fragment = {segment->id, shard, index},
                                 .offset = offset * kCellSize,
                                 .length = group.block_count * kCellSize,
                                 .checksum = group.checksums[index]});
    }
    attempt.groups.push_back({.segment = Segment{.id = segment->id, .placement = *placement_},
                              .segment_offset = offset,
                              .open_segment = std::move(segment)});
  }
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    appends.spawn(append_cells(attempt, index, std::move(requests[index]), batch.get_cells(index)));
  }
  return {};
}

Task<> JournalWriter::append_cells(Attempt& attempt, uint32_t index, proto::AppendRequest request,
                                   Buffer cells) {
  const NodeId node = (*attempt.placement)[index];
  const auto result = co_await io_.cluster.call_node(node, methods::kAppend, std::move(request),
                                                     {std::move(cells)});
  // A conflict only shows that an earlier append to the segment was lost.
  if (!has_error(result, ErrorCode::kConflict)) {
    io_.nodes.record_write(node, result);
  }
  if (result) {
    attempt.durable_fragments |= 1U << index;
    if (count_fragments(attempt.durable_fragments) == kDataFragmentCount) {
      update_mean(mean_latency_, std::min(get_time() - attempt.start_time, get_hedge_delay()));
    }
    co_return;
  }
  log_debug("append failed", {{"node", node}, {"error", result.error()}});
  attempt.has_failed = true;
  failed_nodes_.push_back(node);
  if (placement_ == attempt.placement) {
    placement_ = nullptr;
  }
}

// Returns whether `attempt` is late because of a few nodes that another placement can avoid.
bool JournalWriter::try_hedge(const Attempt& attempt) {
  const Duration age = get_time() - attempt.start_time;
  const bool is_straggler = count_fragments(attempt.durable_fragments) >= kDataFragmentCount;
  const bool is_optional = age < get_forced_hedge_delay();
  if (age < (is_straggler ? get_hedge_delay() : kMaxHedgeDelay) ||
      (is_optional && !hedge_budget_.has_token())) {
    return false;
  }
  std::vector<NodeId> late_nodes;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    if (!has_fragment(attempt.durable_fragments, index)) {
      late_nodes.push_back((*attempt.placement)[index]);
    }
  }
  const auto placement = io_.nodes.choose_placement(proto::SPACE_CLASS_USER, late_nodes);
  if (!placement || (is_optional && !is_healthy_placement(*placement))) {
    return false;
  }
  for (const NodeId node : late_nodes) {
    io_.nodes.record_failure(node);
  }
  if (!placement_ || std::ranges::find_first_of(*placement_, late_nodes) != placement_->end()) {
    set_placement(*placement);
  }
  kJournalHedges.add();
  hedge_budget_.try_acquire();
  return true;
}

bool JournalWriter::is_healthy_placement(const Placement& placement) const {
  const auto is_suspect = [&](NodeId node) { return io_.nodes.is_suspect(node); };
  return std::ranges::none_of(placement, is_suspect) && io_.nodes.is_well_spread(placement);
}

// A placement that was chosen while a rack was down or late must not outlast that fault.
void JournalWriter::review_spread() {
  if (!placement_ ||
      std::exchange(reviewed_view_count_, io_.cluster.get_view_count()) ==
          io_.cluster.get_view_count() ||
      io_.nodes.is_well_spread(*placement_)) {
    return;
  }
  const auto placement = io_.nodes.choose_placement(proto::SPACE_CLASS_USER);
  if (placement && is_healthy_placement(*placement)) {
    set_placement(*placement);
  }
}

Status JournalWriter::update_placement() {
  review_spread();
  const auto accepts_writes = [&](NodeId node) { return io_.nodes.accepts_writes(node); };
  // If no placement is free of suspects, the current one is kept for a while.
  if (placement_ && placement_budget_bytes_ > 0 &&
      (std::ranges::all_of(*placement_, accepts_writes) || get_time() < placement_review_time_)) {
    return {};
  }
  // If a suspect is needed, one that was only late is better than one whose append has just failed.
  std::erase_if(failed_nodes_, accepts_writes);
  auto placement =
      io_.nodes.choose_placement(proto::SPACE_CLASS_USER, std::exchange(failed_nodes_, {}));
  const auto is_up = [&](NodeId node) { return io_.cluster.find_storage_node(node)->info.is_up(); };
  if (!placement || !std::ranges::all_of(*placement, is_up)) {
    ASSIGN_OR_RETURN(placement, io_.nodes.choose_placement(proto::SPACE_CLASS_USER));
  }
  set_placement(*placement);
  return {};
}

void JournalWriter::set_placement(const Placement& placement) {
  placement_ = std::make_shared<const Placement>(placement);
  uint64_t budget = kMaxPlacementBudget;
  bool has_suspect = false;
  for (const NodeId node : placement) {
    const proto::NodeSpace& space = io_.cluster.find_storage_node(node)->info.space();
    budget = std::min(budget, space.user_available_bytes() / kPlacementSpaceDivisor);
    has_suspect |= !io_.nodes.accepts_writes(node);
  }
  placement_budget_bytes_ = static_cast<int64_t>(std::max(budget, kMinPlacementBudget));
  placement_review_time_ = get_time() + (has_suspect ? kMaxHedgeDelay : Duration::zero());
}

Duration JournalWriter::get_hedge_delay() const {
  return std::clamp(kHedgeDelayFactor * mean_latency_, options_.min_hedge_delay, kMaxHedgeDelay);
}

Duration JournalWriter::get_forced_hedge_delay() const {
  return std::min(kForcedHedgeFactor * std::max(get_hedge_delay(), mean_complete_latency_),
                  kMaxHedgeDelay);
}

}  // namespace caldera
