#pragma once

#include <optional>
#include <set>

#include "metadata/shard/map_usage.h"
#include "metadata/shard/shard_state.h"
#include "runtime/clock.h"

namespace caldera {

// Finds the maps whose usage is not current. A shard runs one such job at a time, for a small share
// of the time. See journal/usage-accounting.md.
class MeasurePlanner {
 public:
  explicit MeasurePlanner(const ShardState& state) : state_(state) {}

  // The map was created, modified or dropped.
  void record_map_change(MapId id);

  void set_scopes(MeasurementScopes scopes);

  std::optional<proto::MeasureJob> claim_job();
  void release_job(MapId id, bool has_failed);

 private:
  struct PendingMap {
    Version version;   // When it was enqueued.
    Instant deadline;  // From then on, writes no longer defer its job.
    Instant due_time;
  };

  bool counts_lost_blocks(MapId id) const;
  void enqueue_map(MapId id, Duration delay, Instant deadline);

  const ShardState& state_;
  std::set<std::pair<Instant, MapId>> queue_;  // By due time.
  HashMap<MapId, PendingMap> pending_maps_;    // Those in `queue_`.
  MeasurementScopes scopes_;
  MapId claimed_map_;
  Instant claim_time_;
  Instant resume_time_ = Instant::min();
};

}  // namespace caldera
