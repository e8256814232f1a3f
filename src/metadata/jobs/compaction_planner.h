#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "metadata/jobs/cluster_conditions.h"
#include "metadata/jobs/compaction_policy.h"
#include "metadata/jobs/repair_planner.h"
#include "metadata/jobs/write_activity.h"
#include "metadata/shard/shard_state.h"

namespace caldera {

// Finds the next compaction of a shard, in bounded time. The jobs of a range never share a run.
//
// A job that is due, such as a merge or a count of live blocks, starts when its range is examined.
// Cleaning, which frees the space for writes, takes the ranges in the order of their scores.
class CompactionPlanner {
 public:
  CompactionPlanner(const ShardState& state, const ClusterConditions& cluster,
                    const RepairPlanner& repairs, const JobOptions& options)
      : state_(state), cluster_(cluster), repairs_(repairs), options_(options) {}

  // The map was created, modified or dropped.
  void record_map_change(MapId id);
  void set_share_duration(Duration duration) { activity_.set_share_duration(duration); }
  void record_space_sample(size_t shard_count) { activity_.record_space_sample(shard_count); }

  // The job's runs stay claimed until release_job().
  std::optional<proto::CompactionJob> claim_job();
  // Claims the runs of a job that already runs, unless they may be claimed or are gone.
  bool try_adopt_job(const proto::CompactionJob& job);
  void release_job(const proto::CompactionJob& job, bool has_failed);

  bool is_idle() const { return activity_.get_idle_time() >= options_.idle_delay; }
  bool has_recent_cleaning() const {
    return cleaning_job_count_ > 0 || get_time() < last_cleaning_time_ + options_.idle_delay;
  }
  bool awaits_deletions() const { return !ended_relocations_.empty(); }
  uint64_t get_dead_block_count() const { return activity_.get_dead_block_count(); }

 private:
  struct RangeKey {
    MapId map;
    uint64_t index = 0;

    friend auto operator<=>(const RangeKey&, const RangeKey&) = default;
  };

  struct ChangeCounts {
    uint64_t edit_count = 0;
    uint64_t release_count = 0;
  };

  struct TrackedRange {
    std::multiset<Version> claims;  // The last version of each running job.
    Instant retry_time = Instant::min();
    Instant cleaning_start_time;
    Instant next_salvage_time = Instant::min();
    uint64_t salvage_count = 0;
    double score = 0;  // Of its CleaningBatch, as of the last examination without a claim.
    // Whether discards or deleted snapshots have made garbage since the range was last cleaned.
    bool has_deletions = false;
  };

  // A range under examination.
  struct Subject {
    RangeKey key;
    const MapState& map;
    const RangeState& range;
    TrackedRange& tracked;
    std::vector<Chunk> chunks;
  };

  using OptionalJob = std::optional<proto::CompactionJob>;

  OptionalJob examine_best_ranges();
  OptionalJob examine_changed_ranges();
  OptionalJob sweep_ranges();
  bool may_defer_work() const;
  void pace_sweep();

  // Claims a job for a tracked range if it needs one. Stops tracking a range that cannot need one.
  OptionalJob examine_range(RangeKey key, size_t& work_count);
  void add_claim(TrackedRange& tracked, const proto::CompactionJob& job);
  void set_score(RangeKey key, double score);

  // Returns the unclaimed range that should be cleaned now, if any.
  std::optional<RangeKey> find_best_range() const;

  // All but the last require a range without claims.
  OptionalJob plan_salvage(const Subject& subject) const;
  OptionalJob plan_cleaning(const Subject& subject);
  OptionalJob plan_scan(const Subject& subject) const;
  OptionalJob plan_coalescing(const Subject& subject) const;
  OptionalJob plan_merge(const Subject& subject) const;

  // Returns a job for all runs that relocates only small chunks.
  proto::CompactionJob make_job(const Subject& subject) const;
  uint64_t get_relocation_capacity() const;
  double get_min_victim_gain() const;

  // Returns `job` with a limit of `block_count`, unless running jobs hold the space for that.
  OptionalJob limit_relocation(proto::CompactionJob job, uint64_t block_count) const;

  const ShardState& state_;
  const ClusterConditions& cluster_;
  const RepairPlanner& repairs_;
  const JobOptions& options_;
  WriteActivity activity_{cluster_};
  HashMap<MapId, ChangeCounts> change_counts_;  // As last seen.
  std::map<RangeKey, TrackedRange> ranges_;
  std::set<std::pair<double, RangeKey>, std::greater<>> ranking_;  // The scores above 0.
  std::set<RangeKey> changed_ranges_;                              // A subset of `ranges_`.
  RangeKey last_changed_key_;  // Both sets are examined in rotation.
  RangeKey last_swept_key_;
  Instant next_sweep_time_ = Instant::min();
  size_t deferrable_job_count_ = 0;
  Instant sweep_resume_time_ = Instant::min();
  uint64_t claimed_block_count_ = 0;  // The relocation limits of the running jobs.
  // Those of the jobs whose victims may not be deleted yet, with their end times.
  std::deque<std::pair<Instant, uint64_t>> ended_relocations_;
  size_t cleaning_job_count_ = 0;
  bool was_last_job_cleaning_ = false;
  Instant last_cleaning_time_ = Instant::min();
};

}  // namespace caldera
