#include "metadata/jobs/destage_planner.h"

#include "runtime/scheduler.h"

namespace caldera {

void DestagePlanner::record_map_change(MapId map) { enqueue_map(map, options_.destage_delay); }

std::optional<proto::DestageJob> DestagePlanner::claim_job() {
  while (!queue_.empty() && queue_.begin()->first <= get_time()) {
    const MapId map = queue_.extract(queue_.begin()).value().second;
    if (needs_destage(map)) {
      proto::DestageJob job;
      job.set_map(map.value);
      return job;
    }
    known_maps_.erase(map);
  }
  return std::nullopt;
}

void DestagePlanner::release_job(const proto::DestageJob& job, bool has_failed) {
  known_maps_.erase(MapId(job.map()));
  enqueue_map(MapId(job.map()), has_failed ? options_.retry_delay : Duration::zero());
}

bool DestagePlanner::needs_destage(MapId id) const {
  const MapState* const map = state_.maps.find(id);
  return map != nullptr && map->holder == SessionId() && !map->tail.empty();
}

void DestagePlanner::enqueue_map(MapId map, Duration delay) {
  if (needs_destage(map) && known_maps_.insert(map).second) {
    queue_.emplace(get_time() + delay, map);
  }
}

}  // namespace caldera
