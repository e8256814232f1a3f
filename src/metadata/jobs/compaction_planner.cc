#include "metadata/jobs/compaction_planner.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "metadata/jobs/merge_policy.h"

namespace caldera {
namespace {

// Examining a range costs about as much as this many chunks, besides its own.
constexpr size_t kRangeWorkCount = 32;

// Commits wait for a step of the sweep, so the steps of a busy shard are smaller by this factor.
constexpr size_t kBusySweepDivisor = 4;

// A job relocates up to one block for this many entries, which amortizes the merge of a large
// range.
constexpr uint64_t kEntriesPerRelocatedBlock = 16;

// The dead blocks for each live block that a victim needs: for cleaning, and for returning space
// that is not needed yet. Users expect more space back from deletions than from overwrites.
constexpr double kMinCleaningGain = 0.02;
constexpr double kMinDeletionGain = 0.25;
constexpr double kMinIdleGain = 0.5;

// The worker's counts are exact, so it gets some latitude to fill its output chunks.
constexpr double kMinVictimScoreShare = 0.75;
// While the best range is claimed, others are cleaned only if they have this share of its score.
constexpr double kMinConcurrentScoreShare = 0.25;

constexpr double kUnreachableScore = std::numeric_limits<double>::infinity();

bool is_cleaning(const proto::CompactionJob& job) {
  return job.relocation().min_gain() == kMinCleaningGain;
}

// Returns the element of the non-empty `keys` that follows `last_key` cyclically.
auto find_next(const auto& keys, const auto& last_key) {
  const auto position = keys.upper_bound(last_key);
  return position == keys.end() ? keys.begin() : position;
}

}  // namespace

void CompactionPlanner::record_map_change(MapId id) {
  const MapState* const map = state_.maps.find(id);
  if (map == nullptr) {
    activity_.remove_map(id);
    change_counts_.erase(id);
    return;
  }
  activity_.record_map(*map);
  const auto [position, is_new] = change_counts_.try_emplace(id);
  const ChangeCounts seen = std::exchange(position->second, {map->edit_count, map->release_count});
  const bool affects_all_ranges = is_new || seen.release_count != map->release_count;
  if (!affects_all_ranges && seen.edit_count == map->edit_count) {
    return;
  }
  for (const auto& [index, range] : map->ranges) {
    if ((affects_all_ranges || range->edit_count > seen.edit_count) &&
        may_need_compaction(*map, *range)) {
      const bool has_released_versions = map->has_released_versions(*range);
      ranges_[{id, index}].has_deletions |=
          has_released_versions || range->get_overwrite_counts().zeroed_block_count > 0;
      // A released version alone is left to the sweep, which is paced.
      if (!has_released_versions || range->runs.size() > options_.max_run_count) {
        changed_ranges_.insert({id, index});
      }
    }
  }
}

std::optional<proto::CompactionJob> CompactionPlanner::claim_job() {
  while (awaits_deletions() &&
         ended_relocations_.front().first + options_.deletion_delay <= get_time()) {
    ended_relocations_.pop_front();
  }
  // Cleaning takes turns with the search for garbage, or it would exhaust the few ranked ranges.
  // The sweep is rate-limited while it finds nothing. It precedes the changed ranges so that busy
  // ones cannot starve it.
  const OptionalJob job = (was_last_job_cleaning_ ? std::nullopt : examine_best_ranges())
                              .or_else([&] { return sweep_ranges(); })
                              .or_else([&] { return examine_changed_ranges(); })
                              .or_else([&] { return examine_best_ranges(); });
  was_last_job_cleaning_ = job && is_cleaning(*job);
  return job;
}

bool CompactionPlanner::try_adopt_job(const proto::CompactionJob& job) {
  const auto position = ranges_.find({MapId(job.map()), job.range_index()});
  if (position == ranges_.end()) {
    return false;
  }
  TrackedRange& tracked = position->second;
  if (tracked.claims.upper_bound(Version(job.base_version())) != tracked.claims.end()) {
    return false;
  }
  add_claim(tracked, job);
  return true;
}

void CompactionPlanner::add_claim(TrackedRange& tracked, const proto::CompactionJob& job) {
  tracked.claims.insert(Version(job.last_version()));
  claimed_block_count_ += job.relocation().max_block_count();
  if (is_cleaning(job)) {
    ++cleaning_job_count_;
    tracked.cleaning_start_time = get_time();
  }
}

void CompactionPlanner::release_job(const proto::CompactionJob& job, bool has_failed) {
  const RangeKey key{MapId(job.map()), job.range_index()};
  TrackedRange& tracked = ranges_.at(key);
  CALDERA_ASSERT(tracked.claims.contains(Version(job.last_version())));
  tracked.claims.erase(tracked.claims.find(Version(job.last_version())));
  if (has_failed) {
    tracked.retry_time = get_time() + options_.retry_delay;
    set_score(key, 0);
  }
  if (const uint64_t block_count = job.relocation().max_block_count(); block_count > 0) {
    claimed_block_count_ -= block_count;
    ended_relocations_.emplace_back(get_time(), block_count);
  }
  if (is_cleaning(job)) {
    CALDERA_ASSERT(cleaning_job_count_ > 0);
    --cleaning_job_count_;
    last_cleaning_time_ = get_time();
    if (!has_failed) {
      activity_.record_cleaning_duration(get_time() - tracked.cleaning_start_time);
    }
  }
  changed_ranges_.insert(key);
  next_sweep_time_ = Instant::min();  // Another range may have waited for the job's space.
}

// An examination may lower an outdated score, which makes another range the best.
std::optional<proto::CompactionJob> CompactionPlanner::examine_best_ranges() {
  size_t work_count = 0;
  for (std::optional<RangeKey> previous_key; work_count < options_.max_examined_chunk_count;) {
    const std::optional<RangeKey> key = find_best_range();
    if (!key || std::exchange(previous_key, key) == key) {
      break;
    }
    if (auto job = examine_range(*key, work_count)) {
      return job;
    }
  }
  return std::nullopt;
}

std::optional<proto::CompactionJob> CompactionPlanner::examine_changed_ranges() {
  for (size_t work_count = 0;
       !changed_ranges_.empty() && work_count < options_.max_examined_chunk_count;) {
    last_changed_key_ = *find_next(changed_ranges_, last_changed_key_);
    if (auto job = examine_range(last_changed_key_, work_count)) {
      return job;
    }
  }
  return std::nullopt;
}

std::optional<proto::CompactionJob> CompactionPlanner::sweep_ranges() {
  if (get_time() < std::max(next_sweep_time_, sweep_resume_time_)) {
    return std::nullopt;
  }
  const size_t max_work_count =
      divide_round_up(options_.max_examined_chunk_count, may_defer_work() ? kBusySweepDivisor : 1);
  size_t work_count = 0;
  for (size_t count = ranges_.size(); count > 0 && work_count < max_work_count; --count) {
    last_swept_key_ = find_next(ranges_, last_swept_key_)->first;
    if (auto job = examine_range(last_swept_key_, work_count)) {
      pace_sweep();
      return job;
    }
  }
  next_sweep_time_ = get_time() + options_.refresh_interval;
  return std::nullopt;
}

bool CompactionPlanner::may_defer_work() const {
  return !is_idle() && !is_critical(cluster_.get_space());
}

void CompactionPlanner::pace_sweep() {
  if (may_defer_work() && ++deferrable_job_count_ % options_.max_deferrable_job_count == 0) {
    sweep_resume_time_ = get_time() + options_.refresh_interval;
  }
}

std::optional<proto::CompactionJob> CompactionPlanner::examine_range(RangeKey key,
                                                                     size_t& work_count) {
  changed_ranges_.erase(key);
  work_count += kRangeWorkCount;
  TrackedRange& tracked = ranges_.at(key);
  const MapState* const map = state_.maps.find(key.map);
  const RangeState* const range = map == nullptr ? nullptr : map->ranges.find(key.index);
  if (range == nullptr || !may_need_compaction(*map, *range)) {
    set_score(key, 0);
    if (tracked.claims.empty()) {
      ranges_.erase(key);
    }
    return std::nullopt;
  }
  if (get_time() < tracked.retry_time) {
    return std::nullopt;
  }
  work_count += range->chunks.size();
  const Subject subject{key, *map, *range, tracked, {range->chunks.begin(), range->chunks.end()}};
  OptionalJob job;
  if (tracked.claims.empty()) {
    job = plan_salvage(subject)
              .or_else([&] { return plan_cleaning(subject); })
              .or_else([&] { return plan_scan(subject); })
              .or_else([&] { return plan_coalescing(subject); });
  }
  if (job = job ? job : plan_merge(subject); job) {
    add_claim(tracked, *job);
  }
  return job;
}

void CompactionPlanner::set_score(RangeKey key, double score) {
  ranking_.erase({std::exchange(ranges_.at(key).score, score), key});
  if (score > 0) {
    ranking_.emplace(score, key);
  }
}

// Each further concurrent job needs a higher score, which keeps the pace even. While the disks pace
// the jobs, more of them would only hold more memory and space.
std::optional<CompactionPlanner::RangeKey> CompactionPlanner::find_best_range() const {
  const auto job_count = static_cast<double>(cleaning_job_count_);
  const double free_fraction =
      activity_.estimate_free_fraction() - activity_.get_journal_reserve() / (1 + job_count);
  const double min_score = compute_min_victim_score(free_fraction) * (1 + 2 * job_count);
  for (const auto& [score, key] : ranking_) {
    if (score < std::max(min_score, kMinConcurrentScoreShare * ranking_.begin()->first)) {
      break;
    }
    if (ranges_.at(key).claims.empty()) {
      return key;
    }
  }
  return std::nullopt;
}

std::optional<proto::CompactionJob> CompactionPlanner::plan_salvage(const Subject& subject) const {
  TrackedRange& tracked = subject.tracked;
  if (!subject.range.has_lost_data() || get_time() < tracked.next_salvage_time) {
    return std::nullopt;
  }
  proto::CompactionJob job = make_job(subject);
  job.mutable_relocation()->set_salvage_round(tracked.salvage_count + 1);
  // Salvaging frees no space, because a chunk stays referenced for its lost blocks.
  OptionalJob limited_job = limit_relocation(
      job, is_critical(cluster_.get_space()) ? 0 : job.relocation().max_block_count());
  if (limited_job) {
    ++tracked.salvage_count;
    tracked.next_salvage_time = get_time() + options_.salvage_interval +
                                options_.salvage_interval_per_entry * count_entries(subject.range);
  }
  return limited_job;
}

std::optional<proto::CompactionJob> CompactionPlanner::plan_cleaning(const Subject& subject) {
  proto::CompactionJob job = make_job(subject);
  proto::RelocationPolicy& policy = *job.mutable_relocation();
  policy.set_min_gain(std::max(kMinCleaningGain, get_min_victim_gain()));
  policy.set_min_score(0);
  const CleaningBatch batch =
      find_cleaning_batch(subject.range, select_victims(subject.chunks, job), policy);
  set_score(subject.key, batch.score);
  if (find_best_range() != subject.key) {
    return std::nullopt;
  }
  policy.set_min_gain(kMinCleaningGain);
  policy.set_min_score(kMinVictimScoreShare * batch.score);
  // An unused part of the limit keeps other jobs from starting.
  const uint64_t block_count =
      std::min({round_up(batch.live_block_count, uint64_t{policy.max_chunk_block_count()}),
                std::max(batch.live_block_count, policy.max_block_count()),
                2 * (batch.live_block_count + count_overwritten_blocks(subject.range))});
  return limit_relocation(job, block_count);
}

std::optional<proto::CompactionJob> CompactionPlanner::plan_scan(const Subject& subject) const {
  // Returning unneeded space would take half of the disks' bandwidth from the repairs. In an outage
  // without repair space, the free space sets the pace of writes.
  const bool is_thorough = (is_idle() && !repairs_.has_jobs()) || !cluster_.can_hold_all_data();
  proto::CompactionJob job = make_job(subject);
  if (is_thorough) {
    job.mutable_relocation()->set_min_score(0);
    job.mutable_relocation()->set_min_gain(subject.tracked.has_deletions ? kMinDeletionGain
                                                                         : kMinIdleGain);
  }
  const VictimSelection selection = select_victims(subject.chunks, job);
  const bool counts_all = is_thorough || cluster_.needs_exact_counts();
  // Far less garbage than a victim needs is not worth counting.
  const double min_yield =
      counts_all ? compute_min_scan_yield(0)
                 : std::max(compute_min_scan_yield(activity_.estimate_free_fraction()),
                            std::min(get_min_victim_gain() / 2, compute_min_scan_yield(1)));
  // Writes wait for the space of padding, so the overhead of a job does not count.
  const bool is_urgent = selection.coalesces_small_chunks && reclaims_padding(job.relocation());
  // What a released version frees is unknown until the runs are merged.
  if (subject.map.has_released_versions(subject.range) ||
      is_scan_worthwhile(subject.range, selection, min_yield, is_idle() || is_urgent)) {
    return limit_relocation(job, selection.live_block_count);
  }
  subject.tracked.has_deletions &= !is_thorough;
  return std::nullopt;
}

std::optional<proto::CompactionJob> CompactionPlanner::plan_coalescing(
    const Subject& subject) const {
  if (!has_too_many_chunks(
          subject.range, options_.max_range_chunk_count,
          state_.references.get_chunk_count() > options_.small_shard_chunk_count)) {
    return std::nullopt;
  }
  proto::CompactionJob job = make_job(subject);
  job.mutable_relocation()->set_small_chunk_block_count(
      std::min(options_.large_chunk_block_count, job.relocation().max_chunk_block_count() / 2));
  const VictimSelection selection = select_victims(subject.chunks, job);
  return is_coalescing_worthwhile(subject.range, selection, job.relocation())
             ? limit_relocation(job, selection.live_block_count)
             : std::nullopt;
}

std::optional<proto::CompactionJob> CompactionPlanner::plan_merge(const Subject& subject) const {
  const std::multiset<Version>& claims = subject.tracked.claims;
  const Version claimed_version = claims.empty() ? Version() : *claims.rbegin();
  const size_t claimed_count = std::ranges::count_if(
      subject.range.runs,
      [&](const StoredRun& stored) { return stored.run.base_version < claimed_version; });
  const std::optional<size_t> start =
      choose_merge_start(subject.range, claimed_count, options_.max_run_count);
  if (!start) {
    return std::nullopt;
  }
  proto::CompactionJob job = make_job(subject);
  job.set_base_version(subject.range.runs[*start].run.base_version.value);
  return limit_relocation(job, select_victims(subject.chunks, job).live_block_count).or_else([&] {
    return limit_relocation(job, 0);
  });
}

proto::CompactionJob CompactionPlanner::make_job(const Subject& subject) const {
  const RangeState& range = subject.range;
  proto::CompactionJob job;
  job.set_map(subject.key.map.value);
  job.set_range_index(subject.key.index);
  job.set_map_block_count(subject.map.block_count);
  job.set_base_version(range.runs.front().run.base_version.value);
  job.set_last_version(range.runs.back().run.last_version.value);
  job.set_entry_count(count_entries(range));
  job.set_cleaning_reserve(activity_.get_write_reserve());
  // Half of the capacity lets two jobs run, unless the merge needs more blocks to amortize it.
  const uint64_t capacity = get_relocation_capacity();
  const uint64_t block_count = std::max(std::min(options_.max_relocated_block_count, capacity / 2),
                                        job.entry_count() / kEntriesPerRelocatedBlock);
  proto::RelocationPolicy& policy = *job.mutable_relocation();
  policy.set_max_block_count(
      std::min({block_count, capacity, range.chunks.get_live_block_count()}));
  policy.set_min_score(kUnreachableScore);
  // An older worker needs kMinCoalescedChunkCount chunks, so its job would be repeated without end.
  // A merge that retains its sources takes space instead of freeing their padding.
  const bool needs_padding_space = is_critical(cluster_.get_space()) &&
                                   state_.format_version >= kFormatVersion5 &&
                                   !cluster_.has_many_substitutes();
  policy.set_small_chunk_block_count(
      std::max(options_.small_chunk_block_count, needs_padding_space ? kPaddedChunkBlockCount : 0));
  policy.set_max_chunk_block_count(cluster_.get_relocation_budget().chunk_block_count);
  for (const NodeId node : cluster_.get_absent_nodes()) {
    policy.add_absent_nodes(node.value);
  }
  for (const NodeId node : cluster_.get_surplus_nodes()) {
    policy.add_surplus_nodes(node.value);
  }
  activity_.set_age_estimate(subject.key.map, policy);
  return job;
}

uint64_t CompactionPlanner::get_relocation_capacity() const {
  return std::ceil(static_cast<double>(cluster_.get_relocation_budget().block_count) *
                   activity_.get_space_share());
}

double CompactionPlanner::get_min_victim_gain() const {
  return compute_min_victim_gain(cluster_.get_cleaning_free_fraction(),
                                 cluster_.get_live_fraction());
}

// A job's first victim may exceed the capacity, so a lone job always fits.
std::optional<proto::CompactionJob> CompactionPlanner::limit_relocation(
    proto::CompactionJob job, uint64_t block_count) const {
  uint64_t occupied_count = claimed_block_count_;
  for (const auto& [end_time, ended_count] : ended_relocations_) {
    occupied_count += ended_count / 2;  // The capacity leaves room for the rest in the reserves.
  }
  if (block_count > 0 && occupied_count > 0 &&
      occupied_count + block_count > get_relocation_capacity()) {
    return std::nullopt;
  }
  job.mutable_relocation()->set_max_block_count(block_count);
  return job;
}

}  // namespace caldera
