#pragma once

#include <optional>
#include <set>

#include "metadata/jobs/job_options.h"
#include "metadata/shard/shard_state.h"
#include "protocol/job.pb.h"

namespace caldera {

// Finds the maps that have a tail and no gateway to destage it.
class DestagePlanner {
 public:
  DestagePlanner(const ShardState& state, const JobOptions& options)
      : state_(state), options_(options) {}

  // The map was created, modified or dropped.
  void record_map_change(MapId map);

  // The job's map stays claimed until release_job().
  std::optional<proto::DestageJob> claim_job();
  void release_job(const proto::DestageJob& job, bool has_failed);

 private:
  bool needs_destage(MapId map) const;
  void enqueue_map(MapId map, Duration delay);

  const ShardState& state_;
  const JobOptions& options_;
  std::set<std::pair<Instant, MapId>> queue_;  // By due time.
  HashSet<MapId> known_maps_;                  // Queued or claimed.
};

}  // namespace caldera
