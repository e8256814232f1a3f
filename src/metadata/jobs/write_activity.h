#pragma once

#include <deque>

#include "base/hash_map.h"
#include "metadata/jobs/cluster_conditions.h"
#include "metadata/shard/map_state.h"
#include "protocol/job.pb.h"
#include "runtime/scheduler.h"

namespace caldera {

// What the maps of a shard store, and how fast they are written.
//
// Ages are measured on a write clock, which advances by 1 when the shard has destaged as much as
// its share of the cluster holds. So they mean the same at any size and at any rate.
class WriteActivity {
 public:
  explicit WriteActivity(const ClusterConditions& cluster) : cluster_(cluster) {}

  void record_map(const MapState& map);
  void remove_map(MapId map);

  // Call this after each sample of the cluster's conditions.
  void record_space_sample(size_t shard_count);

  void set_share_duration(Duration duration) { share_duration_ = duration; }

  void record_cleaning_duration(Duration duration);

  // The time since the last commit to any map, or since construction.
  Duration get_idle_time() const { return get_time() - last_commit_time_; }

  // Sets the fields of `policy` that give the ages of the chunks of `map`, which must be recorded.
  void set_age_estimate(MapId map, proto::RelocationPolicy& policy) const;

  // The shard's share of the cluster's used space, or an equal share if that is more.
  double get_space_share() const;

  // The recent mean of the cluster's free fraction, less what the shard has added since. The view
  // alone is so late that compaction would alternate between bursts and pauses. It excludes
  // get_write_reserve().
  double estimate_free_fraction() const;

  // Covers the writes during a cleaning job, which frees nothing before its end, and the gateways'
  // shares. See compute_write_reserve().
  double get_write_reserve() const;

  // See compute_journal_reserve().
  double get_journal_reserve() const;

  uint64_t get_dead_block_count() const { return dead_block_count_; }

 private:
  struct Sample {
    Version destaged_version;
    double clock = 0;
  };

  struct History {
    // The rate is measured from `window_start`, which advances through `next_window_start`.
    Sample window_start;
    Sample next_window_start;
    Sample last_destage;
    Version version;
    uint64_t stored_block_count = 0;
    uint64_t dead_block_count = 0;
    uint64_t tail_entry_count = 0;
    uint64_t overwritten_block_count = 0;  // Since the last scans of the ranges.
    bool is_known = false;                 // Otherwise its tail is from before this leader.
  };

  void record_destage(History& history, Version destaged_version, uint64_t block_count);
  void record_size(History& history, uint64_t stored_block_count, uint64_t dead_block_count,
                   uint64_t tail_entry_count);
  double get_capacity_block_count() const;

  const ClusterConditions& cluster_;
  HashMap<MapId, History> maps_;
  Instant last_commit_time_ = get_time();
  size_t shard_count_ = 1;
  double clock_ = 0;
  uint64_t stored_block_count_ = 0;
  uint64_t dead_block_count_ = 0;
  uint64_t tail_entry_count_ = 0;
  std::deque<std::pair<Instant, uint64_t>> size_samples_;  // The first is what the view shows.
  double mean_free_fraction_ = 1;
  double mean_reported_block_count_ = 0;
  Duration share_duration_{};
  Duration mean_cleaning_duration_{};
  // Since the last space sample. A journaled block counts in its tail, and again when destaged.
  uint64_t written_block_count_ = 0;
  double mean_blocks_per_second_ = 0;
};

}  // namespace caldera
