#include "metadata/jobs/compaction_planner.h"

#include <algorithm>
#include <utility>

namespace caldera {
namespace {

// Examining a range costs about as much as this many chunks, besides its own.
constexpr size_t kRangeWorkCount = 32;

// A job relocates up to one block for this many entries, which amortizes the merge of a large
// range.
constexpr uint64_t kEntriesPerRelocatedBlock = 4;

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
  activity_.record_version(id, map->version);
  const uint64_t change_count = map->edit_count + map->release_count;
  const auto [position, is_new] = change_counts_.try_emplace(id, change_count);
  if (std::exchange(position->second, change_count) == change_count && !is_new) {
    return;
  }
  for (const auto& [index, range] : map->ranges) {
    if (may_need_compaction(*map, *range)) {
      ranges_.try_emplace({id, index});
      // A released version alone is left to the sweep, which is paced.
      if (!map->has_released_versions(*range) || range->runs.size() > options_.max_run_count) {
        changed_ranges_.insert({id, index});
      }
    }
  }
}

std::optional<proto::CompactionJob> CompactionPlanner::claim_job() {
  // The sweep is rate-limited while it finds nothing. It goes first so that busy ranges cannot
  // starve it.
  std::optional<proto::CompactionJob> job = sweep_ranges();
  return job ? job : examine_changed_ranges();
}

void CompactionPlanner::release_job(const proto::CompactionJob& job, bool has_failed) {
  const RangeKey key{MapId(job.map()), job.range_index()};
  TrackedRange& tracked = ranges_.at(key);
  tracked.claims.erase(tracked.claims.find(Version(job.last_version())));
  if (has_failed) {
    tracked.retry_time = get_time() + options_.retry_delay;
  }
  claimed_block_count_ -= job.relocation().max_block_count();
  changed_ranges_.insert(key);
  next_sweep_time_ = Instant::min();  // Another range may have waited for the job's space.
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
  size_t work_count = 0;
  for (size_t count = ranges_.size(); count > 0 && work_count < options_.max_examined_chunk_count;
       --count) {
    last_swept_key_ = find_next(ranges_, last_swept_key_)->first;
    if (auto job = examine_range(last_swept_key_, work_count)) {
      pace_sweep();
      return job;
    }
  }
  next_sweep_time_ = get_time() + options_.refresh_interval;
  return std::nullopt;
}

void CompactionPlanner::pace_sweep() {
  if (!is_idle() && is_above_high_watermark(cluster_.get_space()) &&
      ++deferrable_job_count_ % options_.max_deferrable_job_count == 0) {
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
    if (tracked.claims.empty()) {
      ranges_.erase(key);
    }
    return std::nullopt;
  }
  if (get_time() < tracked.retry_time) {
    return std::nullopt;
  }
  work_count += range->chunks.size();
  std::optional<proto::CompactionJob> job = plan_job(key, *map, *range, tracked);
  if (job) {
    tracked.claims.insert(Version(job->last_version()));
    claimed_block_count_ += job->relocation().max_block_count();
    if (job->relocation().salvage_round() != 0) {
      ++tracked.salvage_count;
      tracked.next_salvage_time = get_time() + options_.salvage_interval +
                                  options_.salvage_interval_per_entry * count_entries(*range);
    }
  }
  return job;
}

std::optional<proto::CompactionJob> CompactionPlanner::plan_job(RangeKey key, const MapState& map,
                                                                const RangeState& range,
                                                                const TrackedRange& tracked) const {
  // Thorough reclamation would take half of the disks' bandwidth from the repairs.
  const ClusterSpace& space = cluster_.get_space();
  const bool yields_to_repairs = repairs_.has_jobs() && !is_critical(space);
  const ReclaimThresholds thresholds =
      compute_reclaim_thresholds(space, is_idle() && !yields_to_repairs);
  proto::CompactionJob job;
  job.set_map(key.map.value);
  job.set_range_index(key.index);
  job.set_map_block_count(map.block_count);
  job.set_base_version(range.runs.front().run.base_version.value);
  job.set_last_version(range.runs.back().run.last_version.value);
  proto::RelocationPolicy& policy = *job.mutable_relocation();
  policy.set_max_block_count(compute_relocation_limit(range));
  policy.set_min_gain(thresholds.min_gain);
  policy.set_min_score(thresholds.min_score);
  policy.set_small_chunk_block_count(options_.small_chunk_block_count);
  for (const NodeId node : cluster_.get_absent_nodes()) {
    policy.add_absent_nodes(node.value);
  }
  activity_.set_age_estimate(key.map, policy);

  // While other jobs hold the space for relocation, a scan waits for them.
  const bool is_waiting = policy.max_block_count() == 0 && claimed_block_count_ > 0;
  if (tracked.claims.empty() && !is_waiting && range.has_lost_data() &&
      get_time() >= tracked.next_salvage_time) {
    policy.set_salvage_round(tracked.salvage_count + 1);
    // Salvaging frees no space, because a chunk stays referenced for its lost blocks.
    if (is_critical(space)) {
      policy.set_max_block_count(0);
    }
    return job;
  }
  if (tracked.claims.empty() && !is_waiting && is_scan_worthwhile(map, range, job, thresholds)) {
    return job;
  }
  if (tracked.claims.empty() && range.chunks.size() > options_.max_range_chunk_count) {
    proto::CompactionJob coalescing = job;
    coalescing.mutable_relocation()->set_small_chunk_block_count(options_.large_chunk_block_count);
    if (is_coalescing_worthwhile(range, coalescing)) {
      return coalescing;
    }
  }
  const Version claimed_version = tracked.claims.empty() ? Version() : *tracked.claims.rbegin();
  const size_t claimed_count = std::ranges::count_if(range.runs, [&](const StoredRun& stored) {
    return stored.run.base_version < claimed_version;
  });
  const std::optional<size_t> start =
      choose_merge_start(range, claimed_count, options_.max_run_count);
  if (!start) {
    return std::nullopt;
  }
  job.set_base_version(range.runs[*start].run.base_version.value);
  return job;
}

// Takes half of the unclaimed capacity, so that several jobs can run. A job's first victim may
// exceed its limit, so a small limit goes to one job at a time.
uint64_t CompactionPlanner::compute_relocation_limit(const RangeState& range) const {
  const uint64_t capacity = cluster_.get_relocation_capacity();
  const uint64_t available_count = (capacity - std::min(claimed_block_count_, capacity)) / 2;
  if (claimed_block_count_ > 0 && available_count < kMaxChunkBlockCount / 2) {
    return 0;
  }
  const uint64_t job_limit = std::max(options_.max_relocated_block_count,
                                      count_entries(range) / kEntriesPerRelocatedBlock);
  return std::min({available_count, job_limit, range.chunks.get_live_block_count()});
}

}  // namespace caldera
