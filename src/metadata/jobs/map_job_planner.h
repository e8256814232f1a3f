#pragma once

#include <optional>
#include <set>

#include "metadata/shard/shard_state.h"
#include "runtime/clock.h"

namespace caldera {

// Finds the maps that need one kind of job that covers a whole map: a destage or a flattening.
class MapJobPlanner {
 public:
  struct Policy {
    bool (*needs_job)(const MapState& map);
    Duration start_delay;
    Duration retry_delay;
  };

  MapJobPlanner(const ShardState& state, Policy policy) : state_(state), policy_(policy) {}

  // The map was created, modified or dropped.
  void record_map_change(MapId map);

  // Returns null if no job is due. The map stays claimed until release_map().
  const MapState* claim_map();
  // Claims `map` for a job that already runs, unless it is claimed or needs no job.
  bool try_adopt_map(MapId map);
  // Makes no map that is queued now due before `time`.
  void postpone_queued_maps(Instant time);
  void release_map(MapId map, bool has_failed);
  size_t get_claim_count() const { return known_maps_.size() - queue_.size(); }

 private:
  bool needs_job(MapId map) const;
  void enqueue_map(MapId map, Duration delay);

  const ShardState& state_;
  Policy policy_;
  std::set<std::pair<Instant, MapId>> queue_;  // By due time.
  HashSet<MapId> known_maps_;                  // Queued or claimed.
};

}  // namespace caldera
