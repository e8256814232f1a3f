#include "metadata/jobs/map_job_planner.h"

#include <utility>

#include "runtime/scheduler.h"

namespace caldera {

void MapJobPlanner::record_map_change(MapId map) { enqueue_map(map, policy_.start_delay); }

const MapState* MapJobPlanner::claim_map() {
  while (!queue_.empty() && queue_.begin()->first <= get_time()) {
    const MapId map = queue_.extract(queue_.begin()).value().second;
    CALDERA_ASSERT(known_maps_.contains(map));
    if (needs_job(map)) {
      return &state_.maps.get(map);
    }
    known_maps_.erase(map);
  }
  return nullptr;
}

bool MapJobPlanner::try_adopt_map(MapId map) {
  return needs_job(map) &&
         std::erase_if(queue_, [&](const auto& entry) { return entry.second == map; }) != 0;
}

void MapJobPlanner::postpone_queued_maps(Instant time) {
  for (const auto& [due_time, map] : std::exchange(queue_, {})) {
    queue_.emplace(std::max(due_time, time), map);
  }
}

void MapJobPlanner::release_map(MapId map, bool has_failed) {
  CALDERA_ASSERT(known_maps_.contains(map) && queue_.size() < known_maps_.size());
  known_maps_.erase(map);
  enqueue_map(map, has_failed ? policy_.retry_delay : Duration::zero());
}

bool MapJobPlanner::needs_job(MapId id) const {
  const MapState* const map = state_.maps.find(id);
  return map != nullptr && policy_.needs_job(*map);
}

void MapJobPlanner::enqueue_map(MapId map, Duration delay) {
  if (needs_job(map) && known_maps_.insert(map).second) {
    queue_.emplace(get_time() + delay, map);
  }
}

}  // namespace caldera
