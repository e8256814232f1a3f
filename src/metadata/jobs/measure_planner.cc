#include "metadata/jobs/measure_planner.h"

#include <algorithm>

#include "metadata/shard/map_usage.h"
#include "runtime/scheduler.h"

namespace caldera {
namespace {

// A map is measured after the first duration without a write, or after the second with writes.
constexpr Duration kIdleDelay = 2s;
constexpr Duration kMaxDelay = 600s;
constexpr Duration kRetryDelay = 30s;

// A job is followed by a pause of this many times its duration, for its map and for its shard.
constexpr int kMapPauseFactor = 50;
constexpr int kShardPauseFactor = 20;
constexpr Duration kMaxShardPause = 60s;
// An idle shard answers polls once a second, so shorter pauses accumulate first.
constexpr Duration kShardPauseCredit = 2s;

constexpr size_t kMaxMeasurementCount = 64;

}  // namespace

void MeasurePlanner::record_map_change(MapId id) {
  if (id != claimed_map_ && !pending_maps_.contains(id)) {
    enqueue_map(id, kIdleDelay, get_time() + kMaxDelay);
  }
}

std::optional<proto::MeasureJob> MeasurePlanner::claim_job() {
  const Instant now = get_time();
  if (state_.format_version < kFormatVersion2 || claimed_map_ != MapId() || now < resume_time_) {
    return std::nullopt;
  }
  while (!queue_.empty() && queue_.begin()->first <= now) {
    const MapId id = queue_.extract(queue_.begin()).value().second;
    const PendingMap pending = pending_maps_.at(id);
    pending_maps_.erase(id);
    const MapState* const map = state_.maps.find(id);
    if (map == nullptr) {
      continue;
    }
    if (map->version != pending.version && now < pending.deadline) {
      enqueue_map(id, kIdleDelay, pending.deadline);
    } else if (auto job = make_measure_job(*map, kMaxMeasurementCount);
               !job.measurements().empty()) {
      claimed_map_ = id;
      claim_time_ = now;
      return job;
    }
  }
  return std::nullopt;
}

void MeasurePlanner::release_job(MapId id, bool has_failed) {
  const Instant now = get_time();
  const Duration duration = now - claim_time_;
  claimed_map_ = MapId();
  resume_time_ = std::max(resume_time_, now - kShardPauseCredit) +
                 std::min(kShardPauseFactor * duration, kMaxShardPause);
  enqueue_map(
      id, std::clamp(kMapPauseFactor * duration, has_failed ? kRetryDelay : kIdleDelay, kMaxDelay),
      now + kMaxDelay);
}

void MeasurePlanner::enqueue_map(MapId id, Duration delay, Instant deadline) {
  if (const MapState* const map = state_.maps.find(id)) {
    pending_maps_[id] = {map->version, deadline};
    queue_.emplace(get_time() + delay, id);
  }
}

}  // namespace caldera
