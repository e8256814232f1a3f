#pragma once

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
class CompactionPlanner {
 public:
  CompactionPlanner(const ShardState& state, const ClusterConditions& cluster,
                    const RepairPlanner& repairs, const JobOptions& options)
      : state_(state), cluster_(cluster), repairs_(repairs), options_(options) {}

  // The map was created, modified or dropped.
  void record_map_change(MapId id);

  // The job's runs stay claimed until release_job().
  std::optional<proto::CompactionJob> claim_job();
  void release_job(const proto::CompactionJob& job, bool has_failed);

  bool is_idle() const { return activity_.get_idle_time() >= options_.idle_delay; }

 private:
  struct RangeKey {
    MapId map;
    uint64_t index = 0;

    friend auto operator<=>(const RangeKey&, const RangeKey&) = default;
  };

  struct TrackedRange {
    std::multiset<Version> claims;  // The last version of each running job.
    Instant retry_time = Instant::min();
    Instant next_salvage_time = Instant::min();
    uint64_t salvage_count = 0;
  };

  std::optional<proto::CompactionJob> examine_changed_ranges();
  std::optional<proto::CompactionJob> sweep_ranges();
  void pace_sweep();

  // Claims a job for a tracked range if it needs one. Stops tracking a range that cannot need one.
  std::optional<proto::CompactionJob> examine_range(RangeKey key, size_t& work_count);
  std::optional<proto::CompactionJob> plan_job(RangeKey key, const MapState& map,
                                               const RangeState& range,
                                               const TrackedRange& tracked) const;
  uint64_t compute_relocation_limit(const RangeState& range) const;

  const ShardState& state_;
  const ClusterConditions& cluster_;
  const RepairPlanner& repairs_;
  const JobOptions& options_;
  WriteActivity activity_;
  HashMap<MapId, uint64_t> change_counts_;  // Of edits and releases, as last seen.
  std::map<RangeKey, TrackedRange> ranges_;
  std::set<RangeKey> changed_ranges_;  // A subset of `ranges_`.
  RangeKey last_changed_key_;          // Both sets are examined in rotation.
  RangeKey last_swept_key_;
  Instant next_sweep_time_ = Instant::min();
  size_t deferrable_job_count_ = 0;
  Instant sweep_resume_time_ = Instant::min();
  uint64_t claimed_block_count_ = 0;  // The relocation limits of the running jobs.
};

}  // namespace caldera
